"""Changes of a load balancer's pool by several clients all take effect."""

from harness import check_promise, run_in_background, start_fleet, try_call

import capsule

ADDRESSES = [f"127.0.0.1:{port}" for port in range(9000, 9004)]
ROUND_COUNT = 10


def open_balancers(clients, word_count=10_000):
    allocation = clients[0].create_allocation(capsule.LoadBalancer.make_tables(word_count))
    handles = [client.open_allocation(allocation.id) for client in clients]
    return allocation, [capsule.LoadBalancer(handle) for handle in handles]


def test_set_backend_keeps_an_endpoint_that_another_client_has_just_added():
    fleet = start_fleet(2)
    clients = [fleet.connect_client() for _ in range(2)]
    for _ in range(ROUND_COUNT):
        allocation, (_, second) = open_balancers(clients)
        second.set_backend(ADDRESSES[0])
        clients[0].set_endpoints(allocation, ADDRESSES[:2])
        second.set_backend(ADDRESSES[2])
        backends = list(second.list_backends())
        check_promise(backends == ADDRESSES[:3], f"the backends are {backends}")


def test_change_sees_a_backend_that_another_client_has_just_added():
    fleet = start_fleet(2)
    clients = [fleet.connect_client() for _ in range(2)]
    changes = [
        lambda balancer: balancer.remove_backend(ADDRESSES[1]),
        lambda balancer: balancer.set_backend(ADDRESSES[1], 0),
        lambda balancer: balancer.remove_backend(ADDRESSES[0]),
    ]
    for change in changes * ROUND_COUNT:
        _, (first, second) = open_balancers(clients)
        second.set_backend(ADDRESSES[0])
        first.set_backend(ADDRESSES[1])
        _, error = try_call(change, second)
        check_promise(error is None, f"a valid change failed: {error}")
    assert try_call(second.remove_backend, ADDRESSES[3])[1].code == "not_found"


def test_concurrent_removals_from_a_large_balancer_succeed():
    fleet = start_fleet(2)
    clients = [fleet.connect_client() for _ in range(3)]
    _, balancers = open_balancers(clients, 800_000)
    for address in ADDRESSES:
        balancers[0].set_backend(address)
    removals = [
        run_in_background(try_call, balancer.remove_backend, address)
        for balancer, address in zip(balancers, ADDRESSES, strict=False)
    ]
    errors = [removal.result()[1] for removal in removals]
    check_promise(not any(errors), f"the removals failed with {errors}")
    balancers[0].set_backend(ADDRESSES[3], 2)
    assert balancers[0].list_backends() == {ADDRESSES[3]: 2}
