"""What callers see just after a move, a failover, a deletion or the crash of a switch."""

import os
import select
import socket
import time

import pytest
from harness import (
    INCREMENT,
    add_filter_rules,
    check_promise,
    run_in_background,
    start_fleet,
    try_call,
    wait_until,
)

import capsule

PAYLOAD = b"the tenant's payload"
# ChannelOptions::max_pending.
MAX_PENDING_COUNT = 65536


def count_forwards(endpoint):
    forward_count = 0
    while select.select([endpoint], [], [], 0)[0]:
        forward_count += PAYLOAD in endpoint.recv(2048)
    return forward_count


def move_after_forward():
    """Switch 1 forwards a capsule, and then hands its allocation over to switch 2."""
    os.environ["CAPSULE_TRANSPORT"] = "udp"
    fleet = start_fleet()
    client = fleet.connect_client(fleet.create_tenant("acme", "--network", "127.0.0.0/8"))
    endpoint = socket.socket(type=socket.SOCK_DGRAM)
    endpoint.bind(("127.5.0.1", 9000))
    allocation = client.create_allocation([capsule.Table(1)], endpoints=["127.5.0.1:9000"])
    client.move_allocation(allocation, 1)
    source_ip, source_port = allocation.info.switch_address.split(":")
    channel = capsule.Channel(timeout=30)
    # It gets a copy of each datagram for the switch, with 28 bytes of headers.
    with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP) as capture:
        capture.bind((source_ip, 0))
        channel.submit(allocation, capsule.Program("forward 0"), payload=PAYLOAD)
        channel.flush()
        wait_until(lambda: channel.poll() or count_forwards(endpoint), interval_s=0.002)
        # Bytes 16 to 23 are the sender ID, which is 0 in the first attempt.
        while PAYLOAD not in (request := capture.recv(65536)[28:]) or not any(request[16:24]):
            pass
    client.move_allocation(allocation, 2)
    # A new epoch on switch 1 would replace its redirect.
    fleet.run_cli("switch", "drain", 1)

    def repeat_request():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(request, (source_ip, int(source_port)))

    return fleet, allocation, endpoint, repeat_request


@pytest.mark.parametrize(
    "fault",
    [
        "partition",
        "crash",
        "crash_and_partition",
    ],
)
def test_former_switch_repeats_no_forward_to_a_removed_network(fault):
    fleet, allocation, endpoint, repeat_request = move_after_forward()
    if fault != "crash":
        fleet.partition(["s1"], ["s2"] if fault == "partition" else list(fleet.allocators))
    if fault != "partition":
        fleet.kill("s2")
        fleet.start("s2")
        api = fleet.connect_api()
        wait_until(
            lambda: (
                api.get_allocation(allocation.id).epoch == 2
                and api.get_state(allocation.id) == "SERVING"
            )
        )
    fleet.connect_client().update_tenant("acme", allowed_networks=["127.0.0.0/24"])
    count_forwards(endpoint)

    repeat_request()
    time.sleep(1)

    check_promise(count_forwards(endpoint) == 0, "the removed network got a forward")


@pytest.mark.parametrize("change", ["update", "interrupted_update", "deletion", "tenant_update"])
def test_former_switch_repeats_no_forward_after_a_change_of_an_unplaced_allocation(change):
    fleet, allocation, endpoint, repeat_request = move_after_forward()
    api = fleet.connect_api()
    operator = fleet.connect_client()

    def remove_endpoints():
        api.call("UpdateAllocation", allocation_id=allocation.id, endpoints={"addresses": []})

    for switch_id in (1, 3, 4):
        fleet.run_cli("switch", "drain", switch_id)
    # Switch 1 answers probes, but does not learn of the crash.
    leader_ip = fleet.get_ip(fleet.wait_for_leader())
    add_filter_rules(f"ip saddr {leader_ip} ip daddr {fleet.get_ip('s1')} ip protocol tcp drop")
    fleet.kill("s2")
    if change == "interrupted_update":
        update = run_in_background(remove_endpoints)
        wait_until(lambda: not api.get_allocation(allocation.id).spec.endpoints, interval_s=0.01)
    fleet.start("s2", arguments=["--report-exit"])
    wait_until(lambda: api.get_allocation(allocation.id).epoch == 2, interval_s=0.01)
    if change == "interrupted_update":
        update.result()
    elif change == "update":
        remove_endpoints()
    elif change == "deletion":
        api.call("DeleteAllocation", allocation_id=allocation.id)
    else:
        operator.update_tenant("acme", allowed_networks=["127.0.0.0/24"])
    count_forwards(endpoint)

    repeat_request()
    time.sleep(1)

    check_promise(count_forwards(endpoint) == 0, "the removed endpoint got a forward")


def test_drain_after_a_failover_keeps_the_usage():
    fleet = start_fleet()
    client, leader = fleet.connect_client(), fleet.wait_for_leader()
    allocation = client.create_allocation([capsule.Table(1)])
    switch_id = allocation.info.switch_id
    capsule.Channel(timeout=10).call(allocation, INCREMENT)
    client.move_allocation(allocation)
    time.sleep(2.5)

    fleet.terminate(leader)
    fleet.run_cli("switch", "drain", switch_id)
    fleet.terminate(f"s{switch_id}")

    assert client.get_tenant(allocation.info.tenant).usage.capsule_count == 1


def test_usage_survives_a_crash_of_the_switch_and_the_leader():
    fleet = start_fleet()
    client, leader = fleet.connect_client(), fleet.wait_for_leader()
    allocation = client.create_allocation([capsule.Table(1)])
    replies = capsule.Channel(timeout=10).call_many(allocation, INCREMENT, [()] * 1000)
    assert all(reply.ok for reply in replies)
    time.sleep(1.5)

    fleet.kill(leader, f"s{allocation.info.switch_id}")

    wait_until(lambda: client.get_tenant(allocation.info.tenant).usage)
    assert client.get_tenant(allocation.info.tenant).usage.capsule_count == 1000


def test_burst_for_a_crashed_switch_leaves_room_for_another_switch():
    fleet = start_fleet()
    client, channel = fleet.connect_client(), capsule.Channel(timeout=10)
    failing, healthy = (
        client.create_allocation([capsule.Table(1)], allowed_racks=[rack]) for rack in (0, 1)
    )
    channel.call(healthy, INCREMENT)
    channel.call(failing, INCREMENT)
    fleet.kill("s1")
    for _ in range(MAX_PENDING_COUNT):
        if try_call(channel.submit, failing, INCREMENT)[1]:
            break

    start_time = time.monotonic()
    _, error = try_call(channel.submit, healthy, INCREMENT)

    duration_s = time.monotonic() - start_time
    check_promise(not error and duration_s < 0.25, f"submit took {duration_s:.2f} s: {error}")
