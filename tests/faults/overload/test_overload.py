"""Answers and memory use with slow peers, packet loss, few cores and many records."""

import os
import time

import pytest
from harness import (
    INCREMENT,
    add_filter_rules,
    check_promise,
    get_memory_mib,
    known_bug,
    make_spec,
    run_in_background,
    start_fleet,
    start_python,
    try_call,
)

import capsule

pytestmark = pytest.mark.own_cores

SLOW_ENDPOINT_SOURCE = """
import sys, time, capsule
client, endpoint = capsule.Client(sys.argv[1]), capsule.Endpoint(sys.argv[3])
endpoint.accept(client.open_allocation(int(sys.argv[2])))
print()
while True:
    for forward in endpoint.poll(1):
        time.sleep(0.005)
        endpoint.reply(forward)
        endpoint.flush()
"""
FLOOD_SOURCE = """
import socket, sys
UDP_SEGMENT = 103
senders = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(16)]
for sender in senders:
    sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1200)
    sender.connect((sys.argv[1], int(sys.argv[2])))
print()
while True:
    for sender in senders:
        sender.send(bytes(48000))
"""
TENANT_FLOOD_SOURCE = """
import sys, capsule
allocation = capsule.Client(sys.argv[1]).create_allocation([capsule.Table(1)])
channel, program = capsule.Channel(), capsule.Program("drop")
print()
while True:
    for _ in range(128):
        try:
            channel.submit(allocation, program, payload=bytes(1100), expect_reply=False)
        except capsule.CapsuleError:
            break
    channel.poll(0)
"""


@pytest.mark.parametrize("is_batch", [True, False])
def test_slow_endpoint_slows_its_client_down(is_batch):
    fleet, address = start_fleet(), "127.0.0.1:9000"
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(1)], endpoints=[address])
    endpoint = start_python(SLOW_ENDPOINT_SOURCE, fleet.profile, allocation.id, address)
    assert endpoint.stdout.readline()

    channel, program = capsule.Channel(), capsule.Program("forward 0")
    replies = channel.call_many(allocation, program, [()] * 2000) if is_batch else []
    while len(replies) < 2000:
        has_submitted_all = len(replies) + channel.pending_count == 2000
        if has_submitted_all or try_call(channel.submit, allocation, program)[1]:
            replies += channel.poll(0.1)

    assert any(reply.ok for reply in replies)
    timeout_count = sum(reply.outcome == "timeout" for reply in replies)
    check_promise(timeout_count == 0, f"{timeout_count} of 2000 forwards timed out")


def test_endpoint_gets_a_whole_group_before_it_answers():
    client, endpoint = start_fleet().connect_client(), capsule.Endpoint("127.0.0.1:9000")
    allocation = client.create_allocation([capsule.Table(1)], endpoints=["127.0.0.1:9000"])
    endpoint.accept(allocation)
    channel, program, forwards = capsule.Channel(timeout=30), capsule.Program("forward 0"), []
    channel.call_many(allocation, INCREMENT, [()] * 1000)
    for _ in range(100):
        channel.submit(allocation, program)
    deadline = time.monotonic() + 10
    while len(forwards) < 100 and time.monotonic() < deadline:
        assert not channel.poll(0.01)
        forwards += endpoint.poll(0.01)
    check_promise(len(forwards) == 100, f"{len(forwards)} of 100 forwards arrived")


@pytest.mark.usefixtures("each_network_transport")
def test_every_capsule_is_answered_once_at_4_percent_packet_loss():
    client = start_fleet().connect_client()
    allocation, channel = client.create_allocation([capsule.Table(1)]), capsule.Channel(timeout=5)
    add_filter_rules("numgen random mod 100 < 4 drop")

    replies = [r for _ in range(200) for r in channel.call_many(allocation, INCREMENT, [()] * 500)]

    assert {reply.outcome for reply in replies} == {"replied"}
    assert sorted(reply.results[0] for reply in replies) == list(range(1, len(replies) + 1))


@pytest.mark.parametrize(
    "has_valid_tokens", [False, pytest.param(True, marks=known_bug("K25", is_deterministic=False))]
)
def test_flood_without_a_dominant_sender_costs_a_neighbor_no_capsule(has_valid_tokens):
    os.environ["CAPSULE_TRANSPORT"] = "udp"
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    fleet = start_fleet(1)
    client, channel = fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(1)])
    channel.call(allocation, INCREMENT)
    switch_address = fleet.connect_api().get_allocation(allocation.id).switch_address
    if has_valid_tokens:
        profiles = [fleet.create_tenant(f"t{index}") for index in range(8)]
        senders = [start_python(TENANT_FLOOD_SOURCE, profile) for profile in profiles]
    else:
        senders = [start_python(FLOOD_SOURCE, *switch_address.split(":")) for _ in range(8)]
    assert all(sender.stdout.readline() for sender in senders)

    for _ in range(500):
        channel.submit(allocation, INCREMENT, expect_reply=False)
        while channel.pending_count:
            channel.poll(0.001)
        time.sleep(0.002)
    for sender in senders:
        sender.kill()

    executed_count = channel.call(allocation, INCREMENT).results[0] - 2
    check_promise(executed_count == 500, f"the switch executed {executed_count} of 500 capsules")


def test_long_records_and_elections_keep_an_allocator_below_256_mib():
    fleet = start_fleet()
    # One tenant may create as many records, but its request budget makes that take four minutes.
    tenants = [fleet.connect_api(profile=fleet.create_tenant(f"t{index}")) for index in range(40)]
    racks = {"allowed_racks": [0, 1, 2, 3, *range(2**31, 2**31 + 1020)]}

    def create_long_records(api):
        for _ in range(250):
            spec = make_spec(1, racks=racks, metadata=bytes(1024), name="n" * 128)
            result = api.try_call("CreateAllocation", spec=spec)
            assert result.ok or "specs of all tenants" in result.message, result

    for creator in [run_in_background(create_long_records, api) for api in tenants]:
        creator.result()
    for _ in range(2):
        leader = fleet.wait_for_leader()
        fleet.pause(leader)
        time.sleep(3)
        fleet.resume(leader)
        fleet.wait_until_ready()

    peak_mib = max(get_memory_mib(fleet.processes[node].pid, "VmHWM") for node in fleet.allocators)
    check_promise(peak_mib < 256, f"an allocator used {peak_mib} MiB")
