"""A clear of a load balancer runs long after its announcement, and its allocator dies."""

import ast
import time

from balancer.test_balancer_bypass import (
    IDLE_BACKENDS_SOURCE,
    ROUTING_SOURCE,
    check_backends_until_bypassed,
)
from fleet.test_switch_registration import DelayingRelay
from harness import (
    Fleet,
    known_bug,
    poll_until,
    run_in_background,
    start_python,
    try_call,
    wait_until,
)

import capsule


@known_bug("B292", is_deterministic=False)
def test_bypass_does_not_follow_a_pin_that_a_delayed_clear_has_erased(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet, flow_count = Fleet(1, allocator_count=1), 50
    relay = DelayingRelay(fleet.get_ip("s1"))
    fleet.start_all()
    allocation = fleet.connect_client().create_allocation(capsule.LoadBalancer.make_tables(20_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    first_address, second_address, _ = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, idle_timeout=300, timeout=20)
    balancer.set_backend(first_address)
    balancer.route_many([(flow, b"") for flow in range(flow_count)])
    balancer.set_backend(second_address)
    balancer.set_backend(first_address, 0)

    api = fleet.connect_api()
    relay.delayed_ip = fleet.get_ip("a1")
    clear = run_in_background(
        lambda: api.try_call("AccessMemory", allocation_id=allocation.id, epoch=1, clear=True)
    )
    wait_until(
        lambda: api.call("GetAllocation", allocation_id=allocation.id).spec.memory_change_count,
        interval_s=0.01,
    )
    time.sleep(0.2)
    fleet.pause("a1")
    # The sender scans the pins 0.5 s after the announcement.
    time.sleep(2)
    relay.delay_ended.set()
    # A packet faults once the command has erased the pool.
    poll_until(lambda: try_call(balancer.route, flow_count)[1], 5)
    fleet.kill("a1")
    clear.result()
    fleet.start("a1")
    wait_until(lambda: api.try_call("GetAllocation", allocation_id=allocation.id).code == "OK")

    # Its Open restores the pool.
    sender = start_python(ROUTING_SOURCE, fleet.profile, allocation.id, flow_count)
    check_backends_until_bypassed(balancer, allocation, ast.literal_eval(sender.stdout.readline()))
