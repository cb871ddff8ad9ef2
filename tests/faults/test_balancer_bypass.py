"""A load balancer's pinned flows while its switch is silent."""

import pytest
from harness import (
    add_filter_rules,
    check_promise,
    known_bug,
    start_fleet,
    start_python,
    wait_until,
)

import capsule

FLOW_COUNT = 50
# Pins every flow to the first backend, drains that, and serves both.
BACKEND_SOURCE = """
import sys, threading, capsule
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
balancer = capsule.LoadBalancer(allocation, timeout=20)
endpoints = [capsule.Endpoint(), capsule.Endpoint()]
def serve_packets(endpoint):
    while True:
        for forward in endpoint.poll(0.01):
            capsule.LoadBalancer.reply(endpoint, forward)
for endpoint in endpoints:
    endpoint.accept(allocation)
    threading.Thread(target=serve_packets, args=[endpoint]).start()
balancer.set_backend(endpoints[0].address)
balancer.route_many([(flow, b"") for flow in range(int(sys.argv[3]))])
balancer.set_backend(endpoints[1].address)
balancer.set_backend(endpoints[0].address, 0)
print()
input()
"""


@pytest.mark.parametrize("has_seen_pins", [True, pytest.param(False, marks=known_bug("K11"))])
def test_pinned_flows_keep_their_backend(has_seen_pins, monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(BACKEND_SOURCE, fleet.profile, allocation.id, FLOW_COUNT)
    assert backends.stdout.readline()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    wait_until(lambda: list(balancer.list_backends().values()) == [0, 1])

    def route_flows():
        replies = balancer.route_many([(flow, b"") for flow in range(FLOW_COUNT)])
        return {reply.backend for reply in replies}

    assert not has_seen_pins or route_flows() == {0}
    add_filter_rules("udp dport 7410 drop")
    wait_until(lambda: allocation.notice and allocation.notice.kind == "unreachable")
    check_promise(route_flows() == {0}, "pinned flows reached another backend")


# Prints the addresses of three backends, and serves them.
IDLE_BACKENDS_SOURCE = """
import sys, capsule
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
endpoints = [capsule.Endpoint() for _ in range(3)]
for endpoint in endpoints:
    endpoint.accept(allocation)
print(*[endpoint.address for endpoint in endpoints])
while True:
    for endpoint in endpoints:
        for forward in endpoint.poll(0.01):
            capsule.LoadBalancer.reply(endpoint, forward)
"""
REMOVAL_SOURCE = """
import sys, capsule
client = capsule.Client(sys.argv[1])
balancer = capsule.LoadBalancer(client.open_allocation(int(sys.argv[2])), timeout=20)
change, removed_address, new_address = sys.argv[3:]
if change == "later_pool":
    balancer.set_pool([0, 1], removed_backends=[0])
else:
    balancer.remove_backend(removed_address)
    balancer.set_backend(new_address)
balancer.set_pool([0, 2])
"""


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("change", ["later_pool", "reused_index"])
def test_bypass_ignores_the_pins_of_a_removed_backend(change, is_reopened, monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    removed_address, kept_address, new_address = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    balancer.set_backend(removed_address)
    balancer.set_backend(kept_address)
    packets = [(flow, b"") for flow in range(FLOW_COUNT)]
    assert {reply.backend for reply in balancer.route_many(packets)} == {0, 1}

    if is_reopened:
        client.close()
    arguments = [fleet.profile, allocation.id, change, removed_address, new_address]
    assert start_python(REMOVAL_SOURCE, *arguments).wait() == 0
    if is_reopened:
        client = fleet.connect_client()
        allocation = client.open_allocation(allocation.id)
        balancer = capsule.LoadBalancer(allocation, timeout=20)
    wait_until(lambda: list(balancer.list_backends().values()) == [0, 2])

    add_filter_rules("udp dport 7410 drop")
    wait_until(lambda: allocation.notice and allocation.notice.kind == "unreachable")
    indexes = {reply.backend for reply in balancer.route_many(packets)}
    check_promise(indexes == {1}, f"the bypassed packets reached the backends {indexes}")
