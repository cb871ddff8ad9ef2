"""A fenced switch gets a Configure without grantors while it still holds a lost epoch."""

import signal
import time

import pytest
from harness import INCREMENT, check_promise, run_shell, start_fleet, start_python, wait_until
from harness.network import add_nft_rules

import capsule

# Prints the number of acknowledged writes of epoch 1 in the 4 s after its input line.
CLIENT_SOURCE = """
import contextlib, os, sys, time, capsule
os.setgid(4242)
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
program = capsule.Program(".array a\\n.result x\\nadd_fetch x, a[0], 1")
capsule.Channel().call(allocation, program)
channel = capsule.Channel(timeout=0.005)
print("ready")
input()
write_count = 0
deadline = time.monotonic() + 4
while time.monotonic() < deadline:
    with contextlib.suppress(capsule.CapsuleError):
        channel.submit(allocation, program)
    write_count += sum(reply.ok and reply.epoch == 1 for reply in channel.poll(0.0001))
assert allocation.info.epoch == 1
print(write_count)
"""


def lose_epoch_with_stopped_senders(fleet):
    """Cuts switch 1 off until epoch 2 has answered. Returns senders that know only epoch 1."""
    api = fleet.connect_api()
    ids = sorted(api.create_allocation().id for _ in range(60))
    for allocation_id in ids:
        api.try_call("MoveAllocation", allocation_id=allocation_id, switch_id=1)
    senders = [start_python(CLIENT_SOURCE, fleet.profile, value) for value in ids[-2:]]
    for sender in senders:
        assert sender.stdout.readline()
        sender.send_signal(signal.SIGSTOP)
    # The senders reach no allocator from here on.
    add_nft_rules(
        "out", "type filter hook output priority 0", ["meta skgid 4242 tcp dport 7400 drop"]
    )
    # skgid does not match every arriving packet, so the open connections are dropped by port.
    for line in run_shell("ss -Htnp").splitlines():
        if any(f"pid={sender.pid}," in line for sender in senders):
            rule = f"tcp sport 7400 tcp dport {line.split()[3].rsplit(':', 1)[1]} drop"
            add_nft_rules("in", "type filter hook input priority 0", [rule])
    fleet.partition(["s1"])
    wait_until(lambda: {(a.epoch, a.switch_id > 1) for a in api.list_allocations()} == {(2, True)})
    client, channel = fleet.connect_client(), capsule.Channel(timeout=5)
    for allocation_id in ids[-2:]:
        assert channel.call(client.open_allocation(allocation_id), INCREMENT).epoch == 2
    return senders


def resume_senders_and_heal(fleet, senders):
    for sender in senders:
        sender.send_signal(signal.SIGCONT)
        print(file=sender.stdin, flush=True)
    time.sleep(0.5)
    fleet.heal_partitions()


def check_no_acknowledged_writes(senders):
    write_count = sum(int(sender.stdout.readline()) for sender in senders)
    check_promise(write_count == 0, f"{write_count} writes of epoch 1 were acknowledged")


@pytest.mark.parametrize(
    ("is_readded", "is_alone"),
    [(True, True), (False, True), (True, False)],
    ids=["readded_alone", "registered_alone", "readded_with_peers"],
)
@pytest.mark.usefixtures("each_transport")
def test_returning_switch_does_not_serve_its_lost_epoch(is_readded, is_alone):
    fleet = start_fleet(6, 2)
    senders = lose_epoch_with_stopped_senders(fleet)
    if is_readded:
        fleet.run_cli("switch", "remove", 1)
    if is_alone:
        for switch_id in (2, 3):
            fleet.run_cli("switch", "drain", switch_id)
        fleet.run_cli("switch", "remove", 2)
        # The last voter has no successor while switch 1 is silent, so its removal needs force.
        fleet.terminate("s3")
        wait_until(lambda: "error" not in fleet.try_cli("switch", "remove", 3, "--force"))

    resume_senders_and_heal(fleet, senders)
    if is_readded:
        fleet.run_cli("switch", "add", 1, "--fleet", fleet.fleet_path, "--no-fill")

    check_no_acknowledged_writes(senders)
