"""The agent stops or restarts under a tenant that is at a limit of its process."""

import signal
import time

import pytest
from harness import (
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    known_bug,
    run_in_background,
)
from harness.callers import Caller
from harness.tenant_hosts import TenantHost, has_lane, start_fleet_on_lan

# The limits of threads and of locked memory do not apply to root.
DROP_PRIVILEGES = "os.setuid(100000 + os.getpid())\n"
LIMIT_THREADS = DROP_PRIVILEGES + (
    "count = len(os.listdir('/proc/self/task')) + {}\n"
    "resource.setrlimit(resource.RLIMIT_NPROC, (count, count))"
)
LIMIT_LOCKED_MEMORY = DROP_PRIVILEGES + (
    "resource.setrlimit(resource.RLIMIT_MEMLOCK, (8 << 20, 8 << 20))\n"
    "import ctypes\n"
    "assert ctypes.CDLL(None).mlockall(2) == 0  # MCL_FUTURE"
)
LIMIT_DESCRIPTORS = """
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
files = []
try:
    while True:
        files.append(open(os.devnull))
except OSError:
    del files[:{}]
"""


@pytest.fixture
def host_and_caller():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    caller = Caller(fleet, host)
    caller.wait_for_lane()
    return host, caller


def take_outcomes_if_alive(caller):
    future = run_in_background(caller.take_outcomes)
    try:
        return future.result(timeout=20)
    except (TimeoutError, OSError, ValueError) as error:
        return {f"the tenant hangs or has ended: {error!r}": 1}


@pytest.mark.parametrize(
    "limit_code",
    [LIMIT_THREADS.format(0), LIMIT_THREADS.format(1), LIMIT_LOCKED_MEMORY],
    ids=["no_thread", "one_thread", "locked_memory"],
)
def test_agent_pause_costs_no_answer(host_and_caller, limit_code):
    host, caller = host_and_caller
    caller.take_outcomes(limit_code)
    host.agent.send_signal(signal.SIGSTOP)
    time.sleep(0.6)
    host.agent.send_signal(signal.SIGCONT)
    time.sleep(2.5)
    outcomes = take_outcomes_if_alive(caller)
    check_promise(set(outcomes) == {"replied"}, outcomes)


@pytest.mark.parametrize("free_count", [0, 2, 4, 6])
def test_tenant_without_descriptors_continues_after_agent_stop(host_and_caller, free_count):
    host, caller = host_and_caller
    caller.take_outcomes(LIMIT_DESCRIPTORS.format(free_count))
    host.agent.kill()
    time.sleep(2)
    take_outcomes_if_alive(caller)
    time.sleep(0.5)
    outcomes = take_outcomes_if_alive(caller)
    check_promise(set(outcomes) == {"replied"}, outcomes)


@known_bug("B764")
def test_tenant_without_descriptors_loses_no_answer_at_agent_stop():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    caller = Caller(fleet, host)
    caller.wait_for_lane()
    caller.take_outcomes(LIMIT_DESCRIPTORS.format(0))
    # A capsule then leaves the host, and does not arrive.
    add_filter_rules(f"ip saddr {host.ip} drop")
    time.sleep(0.5)
    host.agent.kill()
    clear_filter_rules()
    outcomes = caller.take_outcomes()
    check_promise(set(outcomes) <= {"replied"}, outcomes)


def test_tenant_that_may_create_no_memory_file_stays_on_udp():
    fleet, host = start_fleet_on_lan(), TenantHost(2, has_agent=False)
    caller = Caller(fleet, host)
    caller.take_outcomes(
        "resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))\nbatch_size = 100"
    )
    agent = host.start_agent()
    time.sleep(2)
    check_promise(not has_lane(caller.process), "its own relay could not continue the lane")
    agent.kill()
    time.sleep(0.5)
    assert set(caller.take_outcomes()) == {"replied"}
