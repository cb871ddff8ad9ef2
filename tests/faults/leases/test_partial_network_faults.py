"""Faults of one link or one middlebox between healthy nodes."""

import os
import time

import pytest
from google.protobuf.wrappers_pb2 import UInt64Value
from harness import (
    add_filter_rules,
    check_promise,
    known_bug,
    make_spec,
    poll_until,
    start_fleet,
    start_python,
    wait_until,
)
from harness.network import add_nft_rules, clear_filter_rules
from harness.store import call_member, run_etcdctl, wait_for_etcd_leader

import capsule

PROXY_IP = "127.77.3.1"
PROXY_SOURCE = """
import asyncio, socket, struct, sys
SO_ORIGINAL_DST = 80
async def copy_stream(reader, writer):
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()
async def relay_connection(reader, writer):
    destination = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
    port, ip = struct.unpack("!2xH4s8x", destination)
    peer = await asyncio.open_connection(socket.inet_ntoa(ip), port, local_addr=(sys.argv[1], 0))
    await asyncio.gather(copy_stream(reader, peer[1]), copy_stream(peer[0], writer))
async def run_proxy():
    await (await asyncio.start_server(relay_connection, sys.argv[1], 9000)).serve_forever()
asyncio.run(run_proxy())
"""


@pytest.mark.parametrize("first_fault", ["proxy", "udp_filter"])
def test_stopped_proxy_and_rejecting_firewall_cost_no_state(first_fault):
    allocators, switches = "127.77.1.0/24", "127.77.2.0/24"
    proxy = start_python(PROXY_SOURCE, PROXY_IP)
    rule = f"ip saddr {allocators} ip daddr {switches} ip protocol tcp dnat to {PROXY_IP}:9000"
    add_nft_rules("proxy", "type nat hook output priority -100", [rule])
    client = start_fleet(6).connect_client(timeout=60)
    for _ in range(12):
        client.create_allocation([capsule.Table(1)])

    if first_fault == "udp_filter":
        # No heartbeat can follow the proxy's FIN.
        add_filter_rules(f"ip saddr {switches} ip daddr {allocators} ip protocol udp drop")
    proxy.kill()
    add_filter_rules(
        f"ip saddr {allocators} ip daddr {switches} reject",
        f"ip saddr {switches} ip daddr {allocators} reject",
    )
    time.sleep(3)
    start_python(PROXY_SOURCE, PROXY_IP)
    clear_filter_rules()

    epochs = [allocation.epoch for allocation in client.list_allocations()]
    check_promise(epochs == [1] * 12, f"the epochs are {epochs}")


def test_allocator_that_is_cut_off_from_only_the_etcd_leader_serves():
    fleet = start_fleet(3)
    fleet.create_tenant("acme")
    leader = wait_for_etcd_leader(fleet)
    follower = next(node for node in fleet.allocators if node != leader)
    fleet.partition([follower], [leader])
    time.sleep(3)

    api = fleet.connect_api(follower)
    is_served = poll_until(lambda: api.try_call("GetTenant", timeout_s=4, name="acme").ok, 20)
    check_promise(is_served, f"{follower} answers no call")


def test_every_allocator_serves_while_the_leader_is_cut_off_from_the_etcd_leader():
    fleet = start_fleet(3)
    profile = fleet.create_tenant("acme")
    leader = fleet.wait_for_leader()
    follower = next(node for node in fleet.allocators if node != leader)
    member_id = run_etcdctl(fleet, follower, "endpoint", "status")[0]["Status"]["header"][
        "member_id"
    ]
    request = UInt64Value(value=member_id).SerializeToString()
    call_member(fleet, leader, "Maintenance/MoveLeader", request)
    fleet.partition([follower], [leader])

    for node in fleet.allocators:
        api = fleet.connect_api(node, profile)
        has_created = poll_until(
            lambda api=api: api.try_call("CreateAllocation", timeout_s=5, spec=make_spec()).ok, 20
        )
        check_promise(has_created, f"{node} creates no allocation")


@known_bug("B275", is_deterministic=False)
def test_first_switch_relays_replies_although_the_third_renews_no_lease():
    os.environ["CAPSULE_TRANSPORT"] = "udp"
    fleet, endpoint = start_fleet(6), capsule.Endpoint("127.0.0.1:9000")
    client, channel = fleet.connect_client(), capsule.Channel(timeout=4)
    allocation = client.create_allocation([capsule.Table(1)], endpoints=["127.0.0.1:9000"])
    endpoint.accept(allocation)
    first_id = allocation.info.switch_id
    second_id, third_id = first_id % 6 + 1, (first_id + 1) % 6 + 1
    # As behind a NAT, replies reach the client only through a switch.
    add_filter_rules("udp sport 9000 udp dport != 7410 drop")
    # Like a switch of 0.2.0, the third one sends the first nothing.
    fleet.partition([f"s{first_id}"], [f"s{third_id}"])
    channel.submit(allocation, capsule.Program("forward 0"))
    (forward,) = wait_until(lambda: channel.poll(0.01) or endpoint.poll(0.01))

    client.move_allocation(allocation, second_id)
    client.move_allocation(allocation, third_id)
    time.sleep(1)
    endpoint.reply(forward)
    endpoint.flush()
    (reply,) = wait_until(lambda: endpoint.poll(0.01) or channel.poll(0.01))
    check_promise(reply.ok, f"the outcome is {reply.outcome}")
