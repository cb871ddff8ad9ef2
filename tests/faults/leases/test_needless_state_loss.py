"""A switch that keeps running keeps its contents."""

import ctypes
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import INCREMENT, check_promise, known_bug, poll_until, start_fleet, start_process
from harness.processes import list_process_tree

import capsule

# Only one case at a time starves a core. See journal/ci-time.md.
pytestmark = pytest.mark.own_cores(lock="starved_core")

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
LOWEST_PRIORITY = 19
# Runs its arguments, beside 12 children that become busy once the file `start` exists.
SESSION_SCRIPT = """
for index in $(seq 12); do
  setpriv --pdeathsig KILL sh -c 'until [ -e start ]; do sleep 0.1; done; while :; do :; done' &
done
exec "$@"
"""


def create_counter(fleet):
    """Returns the ID of an allocation on switch 1 that has acknowledged a write."""
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(128)])
    client.move_allocation(allocation, 1)
    capsule.Channel(timeout=10).call(allocation, INCREMENT)
    return allocation.id


def check_epoch_is_kept(api, allocation_id, duration_s):
    is_lost = poll_until(lambda: api.get_allocation(allocation_id).epoch > 1, duration_s)
    check_promise(not is_lost, f"lost: {api.get_allocation(allocation_id).loss_reason}")


def test_switch_that_only_the_leader_cannot_reach():
    fleet = start_fleet()
    allocation_id = create_counter(fleet)

    fleet.partition([fleet.wait_for_leader()], ["s1"])

    check_epoch_is_kept(fleet.connect_api(), allocation_id, 10)


def starve_switch(fleet):
    """Gives switch 1 and its children the share that the default priority has beside 800 busy
    processes. That many would also starve the kernel's threads on the core."""
    core = max(os.sched_getaffinity(0))
    for pid in list_process_tree(fleet.processes["s1"].pid):
        process_directory = Path(f"/proc/{pid}")
        for thread_id in map(int, os.listdir(process_directory / "task")):
            os.sched_setaffinity(thread_id, {core})
            os.setpriority(os.PRIO_PROCESS, thread_id, LOWEST_PRIORITY)
        for autogroup in process_directory.glob("autogroup"):
            autogroup.write_text(str(LOWEST_PRIORITY))
    for _ in range(12):
        start_process("taskset", "-c", core, "sh", "-c", "while :; do :; done")


def get_monitor_pid(fleet):
    return list_process_tree(fleet.processes["s1"].pid)[1]


def test_monitor_does_not_wait_for_the_share_of_its_switch():
    fleet = start_fleet()
    allocation_id = create_counter(fleet)
    statistics_path = Path(f"/proc/{get_monitor_pid(fleet)}/schedstat")

    def read_run_delay_s():
        return int(statistics_path.read_text().split()[1]) / 1e9

    starve_switch(fleet)
    initial_delay_s = read_run_delay_s()
    check_epoch_is_kept(fleet.connect_api(), allocation_id, 4)

    # Within that share it waits for 0.7 s, and one slow check can delay the next by seconds.
    delay_s = read_run_delay_s() - initial_delay_s
    check_promise(delay_s < 0.1, f"the monitor waited {delay_s:.3f} s for a core")


def test_unprivileged_switch_on_an_overloaded_core():
    fleet = start_fleet()
    allocation_id = create_counter(fleet)
    os.sched_setscheduler(get_monitor_pid(fleet), os.SCHED_OTHER, os.sched_param(0))

    starve_switch(fleet)

    check_epoch_is_kept(fleet.connect_api(), allocation_id, 15)


@known_bug("B702", is_deterministic=False)
def test_unprivileged_monitor_that_waits_for_its_share():
    fleet = start_fleet()
    allocation_id, monitor_pid = create_counter(fleet), get_monitor_pid(fleet)
    os.sched_setscheduler(monitor_pid, os.SCHED_OTHER, os.sched_param(0))
    starve_switch(fleet)

    # It stands for the wait that follows a check which is charged too much CPU time.
    os.kill(monitor_pid, signal.SIGSTOP)

    check_epoch_is_kept(fleet.connect_api(), allocation_id, 15)


def test_first_starvation_report_takes_no_page_faults():
    fleet = start_fleet()
    allocation_id = create_counter(fleet)
    monitor_pid = get_monitor_pid(fleet)

    def count_page_faults():
        return int(Path(f"/proc/{monitor_pid}/stat").read_text().rsplit(")")[-1].split()[7])

    # The monitor starts its checks within one interval of the switch.
    time.sleep(1)
    initial_count = count_page_faults()
    starve_switch(fleet)
    check_epoch_is_kept(fleet.connect_api(), allocation_id, 3)
    # Without the warm-up there are 26. Moving to another core can cause a few.
    assert count_page_faults() - initial_count < 15


def test_starved_switch_whose_monitor_was_killed():
    fleet = start_fleet()
    allocation_id = create_counter(fleet)
    switch_pid = fleet.processes["s1"].pid
    children_path = Path(f"/proc/{switch_pid}/task/{switch_pid}/children")
    for _ in range(2):
        (monitor_pid,) = children_path.read_text().split()
        os.kill(int(monitor_pid), signal.SIGKILL)
        is_restarted = poll_until(
            lambda pid=monitor_pid: set(children_path.read_text().split()) - {pid}, 10
        )
        check_promise(is_restarted, "the monitor was not restarted")
    (monitor_pid,) = children_path.read_text().split()
    assert poll_until(lambda: os.getsid(int(monitor_pid)) == int(monitor_pid), 10)

    starve_switch(fleet)

    check_epoch_is_kept(fleet.connect_api(), allocation_id, 15)


def test_starved_switch_whose_fleet_file_has_outdated_allocator_addresses():
    fleet = start_fleet()
    fleet.kill("s1")
    fleet_path = Path(fleet.fleet_path)
    current_text = outdated_text = fleet_path.read_text()
    for node in fleet.allocators:
        outdated_text = outdated_text.replace(fleet.get_ip(node), f"{fleet.get_ip(node)}9")
    assert outdated_text != current_text
    fleet.fleet_path = fleet_path.with_name(f"outdated-{fleet_path.name}")
    fleet.fleet_path.write_text(outdated_text)
    lease_count = fleet.read_log("s1").count("lease acquired")
    fleet.start("s1")
    fleet.fleet_path = fleet_path
    assert poll_until(lambda: fleet.read_log("s1").count("lease acquired") > lease_count, 30)
    fleet.wait_until_ready()
    allocation_id = create_counter(fleet)

    starve_switch(fleet)

    check_epoch_is_kept(fleet.connect_api(), allocation_id, 15)


def test_switch_in_one_session_with_busy_processes():
    fleet = start_fleet()
    fleet.kill("s1")
    command = [fleet.binary_directory / "capsule-switch", "--fleet", fleet.fleet_path, "--id", 1]
    core = max(os.sched_getaffinity(0))
    switch = start_process(
        "taskset",
        "-c",
        core,
        "sh",
        "-c",
        SESSION_SCRIPT,
        "sh",
        *command,
        stderr=subprocess.STDOUT,
        cwd=fleet.directory,
    )
    assert any("lease acquired" in line for line in switch.stdout)
    allocation_id = create_counter(fleet)

    for thread_id in map(int, os.listdir(f"/proc/{switch.pid}/task")):
        os.setpriority(os.PRIO_PROCESS, thread_id, LOWEST_PRIORITY)
    (fleet.directory / "start").touch()

    check_epoch_is_kept(fleet.connect_api(), allocation_id, 15)


def test_starved_switch_during_failovers():
    fleet = start_fleet()
    allocation_id = create_counter(fleet)
    starve_switch(fleet)

    for _ in range(3):
        time.sleep(3)
        leader = fleet.wait_for_leader()
        fleet.pause(leader)
        time.sleep(2)
        fleet.resume(leader)

    check_epoch_is_kept(fleet.connect_api(fleet.wait_for_leader()), allocation_id, 1)


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_starved_switch_that_stops_is_reported_within_2_s(signal_number):
    fleet = start_fleet()
    allocation_id, api = create_counter(fleet), fleet.connect_api()
    starve_switch(fleet)
    check_epoch_is_kept(api, allocation_id, 3)

    # The starvation monitor gets no signal.
    os.kill(fleet.processes["s1"].pid, signal_number)

    assert poll_until(lambda: api.get_allocation(allocation_id).epoch > 1, 2)


def test_move_from_a_switch_whose_control_thread_stalls():
    fleet = start_fleet()
    allocation_id, api = create_counter(fleet), fleet.connect_api()
    # The main thread is the control thread. The others keep serving and answering probes.
    ptrace, thread_id = ctypes.CDLL(None).ptrace, fleet.processes["s1"].pid
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert ptrace(request, thread_id, None, None) == 0

    move = api.start_call("MoveAllocation", allocation_id=allocation_id, switch_id=2)
    time.sleep(3)
    assert ptrace(PTRACE_DETACH, thread_id, None, None) == 0

    move.wait_for_result()
    check_epoch_is_kept(api, allocation_id, 2)
