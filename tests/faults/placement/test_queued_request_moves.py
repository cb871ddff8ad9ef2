"""The moves that make room for a request are few, and end with its grant."""

import time

from harness import (
    STAGE_COUNT,
    check_promise,
    make_spec,
    poll_until,
    start_fleet,
)
from placement_setup import count_moves, create_allocations, create_on_switch

QUEUE_TIMEOUT_MS = 6000
# 4% and 88% of a switch.
SMALL_SPEC = make_spec(2560, STAGE_COUNT)
LARGE_ROW_COUNT = 57_600


def make_large_spec(rack):
    return make_spec(LARGE_ROW_COUNT, STAGE_COUNT, racks={"allowed_racks": [rack]})


def connect_tenant(fleet, name):
    api = fleet.connect_api(profile=fleet.create_tenant(name, "--quota-words", 0))
    api.call("GetAllocators")
    return api


def start_queued_create(api, spec, queue_timeout_ms=QUEUE_TIMEOUT_MS):
    return api.start_call("CreateAllocation", spec=spec, queue_timeout_ms=queue_timeout_ms)


def check_grants(calls):
    results = [call.wait_for_result() for call in calls]
    check_promise(all(result.ok for result in results), f"the fleet has room, but got {results}")


def test_queued_sharded_create_is_granted_after_several_moves():
    fleet = start_fleet(5, allocator_count=1)
    operator, tenant = fleet.connect_api(), connect_tenant(fleet, "acme")
    create_allocations(operator, 40, SMALL_SPEC)

    call = start_queued_create(tenant, make_spec(LARGE_ROW_COUNT, STAGE_COUNT, shard_count=2))

    check_grants([call])


def test_two_queued_creates_are_granted_after_several_moves_each():
    fleet = start_fleet(4, allocator_count=1)
    operator = fleet.connect_api()
    tenants = [connect_tenant(fleet, f"t{rack}") for rack in range(2)]
    create_allocations(operator, 40, SMALL_SPEC)

    calls = [start_queued_create(api, make_large_spec(rack)) for rack, api in enumerate(tenants)]

    check_grants(calls)


def test_queued_create_is_granted_after_later_refusals_of_its_tenant():
    fleet = start_fleet(3, allocator_count=1)
    operator, tenant = fleet.connect_api(), connect_tenant(fleet, "acme")
    create_allocations(operator, 75, make_spec(1280, STAGE_COUNT))

    call = start_queued_create(tenant, make_spec(LARGE_ROW_COUNT, STAGE_COUNT))
    poll_until(lambda: call.is_done() or operator.count_queued_requests(), 5, interval_s=0.005)
    for _ in range(20):
        # The fleet has no rack 7.
        result = tenant.try_call("CreateAllocation", spec=make_spec(racks={"allowed_racks": [7]}))
        assert not result.ok

    check_grants([call])


def test_moves_for_a_queued_create_avoid_a_destination_that_failed():
    fleet = start_fleet(5, allocator_count=1)
    api = fleet.connect_api()
    # Switch 2 is the emptiest destination for the two moves that the create needs.
    for switch_id in range(1, 6):
        for _ in range(2 if switch_id == 2 else 3):
            create_on_switch(api, switch_id, 6400)
    fleet.partition(["s1"], ["s2"])

    # A move over the cut link fails after 5 s, so there is time for two such moves.
    call = start_queued_create(api, make_large_spec(rack=0), queue_timeout_ms=13_000)

    check_grants([call])


def test_repeated_refusals_move_each_neighbor_about_once():
    allocation_count = 40
    fleet = start_fleet(4, allocator_count=1)
    operator, tenant = fleet.connect_api(), connect_tenant(fleet, "acme")
    create_allocations(operator, allocation_count, SMALL_SPEC)

    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        for rack in range(2):
            tenant.try_call("CreateAllocation", spec=make_large_spec(rack))
            time.sleep(0.03)
        move_count = count_moves(operator)
        check_promise(move_count <= allocation_count, f"the creates caused {move_count} moves")
