"""Flows that a loaded snapshot pins to an index without a backend get one of the stored pool."""

import pytest
from balancer.test_balancer_bypass import FLOW_COUNT, IDLE_BACKENDS_SOURCE
from harness import check_promise, known_bug, poll_until, start_fleet, start_python, try_call

import capsule


def create_balancer(fleet, client, backend_count):
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(50_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    addresses = backends.stdout.readline().split()[:backend_count]
    balancer = capsule.LoadBalancer(allocation, idle_timeout=600, timeout=20)
    for address in addresses:
        balancer.set_backend(address)
    return balancer, allocation, addresses


def route_flows(balancer):
    """Returns the backend index of each flow, or None for a flow whose packet fails."""
    replies = [try_call(balancer.route, flow, b"")[0] for flow in range(FLOW_COUNT)]
    return [reply and reply.backend for reply in replies]


@known_bug("B411")
@pytest.mark.parametrize("backend_count", [2, 3])
def test_load_revives_no_pin_to_a_removed_backend(backend_count):
    fleet = start_fleet(1)
    client = fleet.connect_client()
    balancer, allocation, addresses = create_balancer(fleet, client, backend_count)
    old_indexes = route_flows(balancer)
    assert set(old_indexes) == set(range(backend_count))
    snapshot = client.take_snapshot(allocation)
    balancer.remove_backend(addresses[0])
    # The flows of a third backend now keep it only through their pins.
    balancer.set_backend(addresses[1], 1000)

    client.load_memory(allocation, snapshot.arrays)
    has_recovered = poll_until(lambda: None not in route_flows(balancer), 20, interval_s=0.2)
    check_promise(has_recovered, "the flows of the removed backend keep failing")
    for old_index, index in zip(old_indexes, route_flows(balancer), strict=True):
        expected_indexes = [old_index] if old_index > 0 else range(1, backend_count)
        check_promise(index in expected_indexes, f"a flow of backend {old_index} reached {index}")


@known_bug("B411")
def test_load_from_a_balancer_with_more_endpoints_fails_no_flow():
    fleet = start_fleet(1)
    client = fleet.connect_client()
    source_balancer, source, _ = create_balancer(fleet, client, 3)
    balancer, allocation, addresses = create_balancer(fleet, client, 2)
    assert set(route_flows(source_balancer)) == {0, 1, 2}

    client.load_memory(allocation, client.take_snapshot(source).arrays)
    balancer.set_backend(addresses[0], 2)
    indexes = set(route_flows(balancer))
    check_promise(indexes == {0, 1}, f"the flows reached the backends {indexes}")
