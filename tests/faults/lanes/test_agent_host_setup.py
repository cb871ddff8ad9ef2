"""The socket directory and the agent's threads follow the host's set-up."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import (
    BINARY_DIRECTORY,
    check_promise,
    known_bug,
    poll_until,
    start_fleet,
    start_process,
    wait_until,
)
from harness.tenant_hosts import DATA_PORT


@pytest.fixture
def socket_directory(isolate_test, monkeypatch):
    """The directory does not exist yet."""
    path = Path("sockets").absolute()
    monkeypatch.setenv("CAPSULE_SOCKET_DIRECTORY", str(path))
    return path


def start_agent(*command_prefix):
    command = [*command_prefix, BINARY_DIRECTORY / "capsule-agent"]
    agent = start_process(*command, stderr=subprocess.STDOUT)
    assert "listening" in agent.stdout.readline()
    return agent


@known_bug("B867")
def test_switch_that_starts_before_the_socket_directory_exists_gets_its_socket(socket_directory):
    fleet = start_fleet(1, allocator_count=1)

    start_agent()

    assert socket_directory.is_dir()
    path = socket_directory / f"switch-{fleet.get_ip('s1')}:{DATA_PORT}"
    check_promise(poll_until(path.is_socket, 5), f"{path.name} is missing after 5 s")


@known_bug("B868")
def test_exit_of_an_agent_keeps_the_socket_of_its_successor(socket_directory):
    path = socket_directory / "agent"
    old_agent = start_agent()
    path.unlink()
    new_agent = start_agent()
    assert path.is_socket()

    old_agent.terminate()
    old_agent.wait(60)

    assert new_agent.poll() is None
    check_promise(poll_until(path.is_socket, 5), "the running agent has no socket after 5 s")


# The symptom needs a host with at least 16 cores.
@known_bug("B869", is_deterministic=False)
def test_agent_that_is_pinned_to_one_core_starts_one_relay_thread(socket_directory):
    agent = start_agent("taskset", "--cpu-list", min(os.sched_getaffinity(0)))

    def count_relay_threads():
        paths = Path(f"/proc/{agent.pid}/task").glob("*/comm")
        return sum(path.read_text() == "capsule-relay\n" for path in paths)

    wait_until(count_relay_threads, 60)
    has_several = poll_until(lambda: count_relay_threads() > 1, 2)
    check_promise(not has_several, f"{count_relay_threads()} relay threads share one core")
