"""Only the switch decides the backend of a flow that the library routes."""

import time

import pytest
from harness import (
    SILENCE_RULE,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    run_in_background,
    start_fleet,
    start_python,
    try_call,
    wait_until,
)

import capsule

PACKETS = [(flow, b"") for flow in range(50)]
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

pytestmark = pytest.mark.usefixtures("each_network_transport")


def route_flows(balancer):
    return {(reply.backend, reply.state) for reply in balancer.route_many(PACKETS)}


def open_drained_balancer(fleet, client, tables=None):
    """Pins every flow to backend 0, and gives only backend 1 a weight."""
    allocation = client.create_allocation(tables or capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    first_address, second_address, _ = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, idle_timeout=600, timeout=30)
    balancer.set_backend(first_address)
    assert route_flows(balancer) == {(0, "new")}
    balancer.set_backend(second_address)
    balancer.set_backend(first_address, 0)
    return balancer, allocation


def check_flows_are_pinned_anew(balancer, allocation):
    is_lost = poll_until(lambda: allocation.notice and allocation.notice.kind == "lost", 20)
    check_promise(is_lost, "the pins were erased without a loss notice")
    assert isinstance(try_call(route_flows, balancer)[1], capsule.StateLostError)
    allocation.adopt_epoch(allocation.notice.epoch)
    routes, error = try_call(route_flows, balancer)
    check_promise(error is None, f"the first packets of the new epoch failed with {error!r}")
    assert {backend for backend, _ in routes} == {1}
    wait_until(lambda: route_flows(balancer) == {(1, "pinned")})


@pytest.mark.parametrize("ending", ["answer", "loss", "timeout"])
def test_packets_wait_for_a_silent_switch(ending):
    fleet = start_fleet(1)
    balancer, allocation = open_drained_balancer(fleet, fleet.connect_client())
    if ending == "timeout":
        balancer = capsule.LoadBalancer(allocation, timeout=1)
    add_filter_rules(SILENCE_RULE)
    wait_until(lambda: allocation.notice and allocation.notice.kind == "unreachable")

    call = run_in_background(try_call, route_flows, balancer)
    time.sleep(0.3)
    if ending == "answer":
        clear_filter_rules()
    elif ending == "loss":
        fleet.kill("s1")
        clear_filter_rules()
        fleet.start("s1")

    routes, error = call.result()
    expected_routes = {(0, "pinned")} if ending == "answer" else None
    check_promise(routes == expected_routes, f"routes {routes}, error {error!r}")
    if ending == "loss":
        check_flows_are_pinned_anew(balancer, allocation)


def test_clear_erases_pins_only_with_a_loss_notice():
    fleet = start_fleet(1)
    balancer, allocation = open_drained_balancer(fleet, fleet.connect_client())
    fleet.connect_api().call("AccessMemory", allocation_id=allocation.id, epoch=1, clear=True)
    check_flows_are_pinned_anew(balancer, allocation)


@pytest.mark.parametrize("is_created_as_managed", [True, False])
def test_load_revives_no_pin_to_a_removed_backend(is_created_as_managed):
    fleet = start_fleet(1)
    client = fleet.connect_client()
    tables = capsule.LoadBalancer.make_tables(50_000)
    if not is_created_as_managed:
        tables = [
            capsule.Table(
                table.row_count, array_count=table.array_count, policy=table.policy, name=table.name
            )
            for table in tables
        ]
    balancer, allocation = open_drained_balancer(fleet, client, tables)
    snapshot = client.take_snapshot(allocation)
    balancer.remove_backend(next(iter(balancer.list_backends())))

    _, error = try_call(client.load_memory, allocation, snapshot.arrays)
    check_promise(error and error.code == "failed_precondition", f"the load ended with {error!r}")
    assert route_flows(balancer) == {(1, "new")}


def test_processes_follow_the_idle_timeout_that_was_stored_last():
    fleet = start_fleet(1)
    _, allocation = open_drained_balancer(fleet, fleet.connect_client())
    balancer = capsule.LoadBalancer(allocation, idle_timeout=0.1, timeout=30)
    other_handle = fleet.connect_client().open_allocation(allocation.id)
    capsule.LoadBalancer(other_handle, idle_timeout=600).set_pool([0, 2])
    wait_until(lambda: list(balancer.list_backends().values()) == [0, 2])
    assert balancer.route(1000).state == "new"
    time.sleep(0.3)
    check_promise(balancer.route(1000).state == "pinned", "the pin ended early")


def test_sender_routes_after_a_rotation_of_its_credential():
    fleet = start_fleet(1)
    profile = fleet.create_tenant("games")
    balancer, allocation = open_drained_balancer(fleet, fleet.connect_client(profile))
    options = ["--rotate-credential", "--output-profile", fleet.make_profile_path()]
    fleet.run_cli("tenant", "update", "games", *options)
    assert route_flows(balancer) == {(0, "pinned")}

    operator, revoked = fleet.connect_api(), fleet.connect_api(profile=profile)
    token = operator.call("GetAllocation", allocation_id=allocation.id).token
    revoked.call("GetAllocation", allocation_id=allocation.id, token=token)
    operator.call("UpdateAllocation", allocation_id=allocation.id, rotate_token=True)
    for wrong_token in [b"", bytes(16), token]:
        result = revoked.try_call("GetAllocation", allocation_id=allocation.id, token=wrong_token)
        check_promise(result.code == "UNAUTHENTICATED", f"a revoked credential got {result}")
