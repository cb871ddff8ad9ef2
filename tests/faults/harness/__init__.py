"""Tests on real processes, with faults. See docs/architecture.md, "Tests"."""

from harness.control_api import ControlApi, Result, make_request_id, make_spec
from harness.fleet import INCREMENT, STAGE_COUNT, STAGE_WORDS, SWITCH_WORDS, Fleet, start_fleet
from harness.known_bugs import PromiseViolation, check_promise, known_bug
from harness.network import (
    LAN_IP,
    SILENCE_RULE,
    Host,
    add_filter_rules,
    clear_filter_rules,
    create_lan,
    enter_private_network,
)
from harness.processes import (
    BINARY_DIRECTORY,
    get_memory_mib,
    get_program_path,
    kill_started_processes,
    poll_until,
    run_in_background,
    run_shell,
    start_process,
    start_python,
    try_call,
    wait_until,
)

__all__ = [
    "BINARY_DIRECTORY",
    "INCREMENT",
    "LAN_IP",
    "SILENCE_RULE",
    "STAGE_COUNT",
    "STAGE_WORDS",
    "SWITCH_WORDS",
    "ControlApi",
    "Fleet",
    "Host",
    "PromiseViolation",
    "Result",
    "add_filter_rules",
    "check_promise",
    "clear_filter_rules",
    "create_lan",
    "enter_private_network",
    "get_memory_mib",
    "get_program_path",
    "kill_started_processes",
    "known_bug",
    "make_request_id",
    "make_spec",
    "poll_until",
    "run_in_background",
    "run_shell",
    "start_fleet",
    "start_process",
    "start_python",
    "try_call",
    "wait_until",
]
