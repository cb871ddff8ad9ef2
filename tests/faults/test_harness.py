"""The harness's faults take effect, and its marker accepts only a bug's own symptom."""

import gc
import re
import shutil
import socket
import subprocess
import sys
from pathlib import Path

from harness import INCREMENT, LAN_IP, Host, create_lan, make_spec, start_fleet, wait_until

import capsule

MARKED_TESTS = """
import os
from harness import check_promise, known_bug
@known_bug("X")
def test_symptom(): check_promise(False, "symptom")
@known_bug("X")
def test_set_up_error(): assert False
@known_bug("X")
def test_crash(): os.kill(os.getpid(), 9)
@known_bug("X")
def test_fixed(): pass
@known_bug("X", is_deterministic=False)
def test_missed_race(): pass
"""


def test_marker_accepts_only_the_symptom():
    directory = Path(__file__).parent
    shutil.copy(directory / "conftest.py", ".")
    Path("harness").symlink_to(directory / "harness")
    Path("test_marked.py").write_text(MARKED_TESTS)
    output = subprocess.run([sys.executable, "-m", "pytest"], capture_output=True, text=True).stdout
    failed_tests = re.findall(r"^FAILED test_marked.py::(\w+)", output, re.MULTILINE)
    assert failed_tests == ["test_set_up_error", "test_crash", "test_fixed"]
    assert "1 xfailed, 1 xpassed" in output


def test_call_continues_after_its_result_is_discarded():
    fleet = start_fleet(1)
    leader = fleet.wait_for_leader()
    api = fleet.connect_api(leader)
    fleet.pause(leader)
    api.start_call("CreateAllocation", spec=make_spec())
    gc.collect()
    fleet.resume(leader)
    wait_until(lambda: len(api.call("ListAllocations").allocations) == 1)


def test_partition_and_pause_replace_the_leader_and_a_restart_keeps_the_contents():
    fleet = start_fleet()
    client, channel = fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(128)])
    assert channel.call(allocation, INCREMENT).results == (1,)

    first_leader = fleet.wait_for_leader()
    fleet.partition([first_leader])
    wait_until(lambda: fleet.wait_for_leader() != first_leader)
    fleet.heal_partitions()
    second_leader = fleet.wait_for_leader()
    fleet.pause(second_leader)
    wait_until(lambda: fleet.wait_for_leader() != second_leader)
    fleet.resume(second_leader)
    fleet.kill(*fleet.allocators)
    fleet.start(*fleet.allocators)
    fleet.wait_until_ready()

    assert channel.call(allocation, INCREMENT).results == (2,)
    api = fleet.connect_api(fleet.wait_for_leader())
    assert api.get_state(allocation.id) == "SERVING"


def test_host_sends_from_its_own_address():
    create_lan()
    host = Host(2)
    with socket.socket(type=socket.SOCK_DGRAM) as receiver, host.create_socket() as sender:
        receiver.bind((LAN_IP, 9000))
        receiver.settimeout(30)
        sender.sendto(b"request", (LAN_IP, 9000))
        assert receiver.recvfrom(100)[1][0] == host.ip
