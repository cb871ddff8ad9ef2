"""The socket directory and the agent's threads follow the host's set-up."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import (
    BINARY_DIRECTORY,
    check_promise,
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


def test_switch_that_starts_before_the_socket_directory_exists_gets_its_socket(socket_directory):
    fleet = start_fleet(1, allocator_count=1)

    start_agent()

    assert socket_directory.is_dir()
    path = socket_directory / f"switch-{fleet.get_ip('s1')}:{DATA_PORT}"
    check_promise(poll_until(path.is_socket, 60), f"{path.name} is missing after 60 s")


def test_exit_of_an_agent_keeps_the_socket_of_its_successor(socket_directory):
    path = socket_directory / "agent"
    old_agent = start_agent()
    # Otherwise it would restore its socket if the new agent started slowly.
    old_agent.send_signal(signal.SIGSTOP)
    path.unlink()
    new_agent = start_agent()
    assert path.is_socket()
    inode = path.stat().st_ino

    old_agent.send_signal(signal.SIGCONT)
    old_agent.terminate()
    old_agent.wait(60)

    assert new_agent.poll() is None
    check_promise(path.is_socket() and path.stat().st_ino == inode, "the socket was removed")


def test_agent_restores_its_removed_socket_and_logs_that(socket_directory):
    agent = start_agent()

    (socket_directory / "agent").unlink()

    wait_until((socket_directory / "agent").is_socket, 60)
    assert "was removed; listening there again" in agent.stdout.readline()


# The symptom needs a host with at least 16 cores.
def test_agent_that_is_pinned_to_one_core_starts_one_relay_thread(socket_directory):
    agent = start_agent("taskset", "--cpu-list", min(os.sched_getaffinity(0)))

    def count_relay_threads():
        paths = Path(f"/proc/{agent.pid}/task").glob("*/comm")
        return sum(path.read_text() == "capsule-relay\n" for path in paths)

    wait_until(count_relay_threads, 60)
    has_several = poll_until(lambda: count_relay_threads() > 1, 2)
    check_promise(not has_several, f"{count_relay_threads()} relay threads share one core")
