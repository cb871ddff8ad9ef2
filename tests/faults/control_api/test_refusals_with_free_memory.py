"""A request is refused, and a drain stalls, only when memory is short."""

import time

import pytest
from harness import check_promise, known_bug, make_spec, poll_until, start_fleet


def list_switch_ids(fleet, cell):
    return [int(name[1:]) for name, switch in fleet.switches.items() if switch["cell"] == cell]


def get_cell(fleet, allocation):
    return fleet.switches[f"s{allocation.switch_id}"]["cell"]


def test_growth_returns_to_the_empty_cell_that_created_the_allocation():
    fleet = start_fleet(4, cell_count=2)
    operator, tenant = fleet.connect_api(), fleet.connect_api(profile=fleet.create_tenant("acme"))
    allocation = tenant.create_allocation(100, 20)
    other_switch_ids = list_switch_ids(fleet, 1 - get_cell(fleet, allocation))
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=other_switch_ids[0])
    for switch_id in other_switch_ids:
        operator.create_allocation(60000, 20, rack=switch_id - 1)

    result = tenant.try_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[10000])

    check_promise(result.code != "RESOURCE_EXHAUSTED", f"one cell is empty, but got {result}")
    assert result.ok


def test_resize_to_a_smaller_total_is_granted_in_an_empty_fleet():
    api = start_fleet().connect_api()
    tables = [{"row_count": row_count, "array_count": 1} for row_count in (700000, 1000)]
    allocation_id = api.call("CreateAllocation", spec={"tables": tables}).allocation.id

    result = api.try_call(
        "ResizeAllocation", allocation_id=allocation_id, row_counts=[1000, 690000]
    )

    check_promise(result.code != "RESOURCE_EXHAUSTED", f"the fleet is empty, but got {result}")
    assert result.ok


def test_tenant_that_gets_a_quota_can_move_to_its_home_cell():
    fleet = start_fleet(4, cell_count=2)
    tenant = fleet.connect_api(profile=fleet.create_tenant("acme"))
    allocation = tenant.create_allocation()
    other_switch_id = list_switch_ids(fleet, 1 - get_cell(fleet, allocation))[0]
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=other_switch_id)
    fleet.run_cli("tenant", "update", "acme", "--quota-words", 2000000)

    result = tenant.try_call(
        "MoveAllocation", allocation_id=allocation.id, switch_id=allocation.switch_id
    )

    check_promise(result.ok, f"the move to the home cell got {result}")


def create_large_allocations(api):
    """Each needs over half of a switch, and leaves the third switch empty."""
    return [api.create_allocation(33000, 20) for _ in range(2)]


def test_concurrent_moves_are_granted_if_each_serial_order_grants_them():
    api = start_fleet(3).connect_api()
    allocations = create_large_allocations(api)

    for _ in range(10):
        moves = [api.start_call("MoveAllocation", allocation_id=entry.id) for entry in allocations]
        for result in [move.wait_for_result() for move in moves]:
            check_promise(result.ok, f"a move got {result}")


def test_move_waits_for_a_concurrent_move_that_takes_300_ms():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    allocations = create_large_allocations(api)

    fleet.pause(*fleet.switches)
    moves = [api.start_call("MoveAllocation", allocation_id=entry.id) for entry in allocations]
    time.sleep(0.3)
    fleet.resume(*fleet.switches)

    for result in [move.wait_for_result() for move in moves]:
        check_promise(result.code != "RESOURCE_EXHAUSTED", f"a move got {result}")
        assert result.ok


def test_drain_moves_an_affinity_group_to_another_rack():
    api = start_fleet().connect_api()
    members = [api.create_allocation(racks={"affinity_group": "pair"}) for _ in range(2)]
    switch_id = members[0].switch_id

    api.call("ChangeSwitch", action="ACTION_DRAIN", spec={"id": switch_id})

    def is_drained():
        return all(allocation.switch_id != switch_id for allocation in api.list_allocations())

    check_promise(poll_until(is_drained, 10), "the drain stalled beside three empty switches")
    assert len({allocation.rack for allocation in api.list_allocations()}) == 1


@pytest.mark.parametrize("queue_timeout_ms", [20_000, pytest.param(0, marks=known_bug("K23"))])
def test_free_words_in_too_few_stages_cause_no_refusal(queue_timeout_ms):
    api = start_fleet().connect_api()
    # 70% of every stage.
    for switch_id in [1, 2, 3, 4] * 10:
        allocation = api.create_allocation(4608, 20)
        api.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)

    # 25% of a switch, but each array needs the free words of two stages.
    spec = make_spec(30000, 11)
    result = api.try_call("CreateAllocation", spec=spec, queue_timeout_ms=queue_timeout_ms)

    check_promise(result.code != "RESOURCE_EXHAUSTED", f"30% of the fleet is free: {result}")
    assert result.ok


def test_drain_moves_an_affinity_group_that_is_on_two_switches():
    api = start_fleet(4, rack_count=2).connect_api()
    for switch_id in (1, 2):
        member = api.create_allocation(6000, 20, racks={"affinity_group": "pair"})
        api.call("MoveAllocation", allocation_id=member.id, switch_id=switch_id)
    for _ in range(2):
        api.create_allocation(59000, 20, rack=0)

    api.call("ChangeSwitch", action="ACTION_DRAIN", spec={"id": 1})

    def list_members():
        return [entry for entry in api.list_allocations() if entry.spec.racks.affinity_group]

    has_moved = poll_until(lambda: all(member.rack == 1 for member in list_members()), 20)
    check_promise(has_moved, "the drain stalled beside an empty rack")
    assert [member.epoch for member in list_members()] == [1, 1]


def test_allocations_that_fitted_return_after_a_power_loss():
    fleet = start_fleet(2)
    api = fleet.connect_api()
    for row_count, switch_id in [(27000, 1)] * 2 + [(20000, 2)] * 3:
        allocation = api.create_allocation(row_count, 20)
        api.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)

    fleet.kill(*fleet.allocators, *fleet.switches)
    fleet.start(*fleet.switches, *fleet.allocators)
    fleet.wait_until_ready()

    api = fleet.connect_api()

    def count_placed_allocations():
        return sum(entry.epoch > 1 and entry.switch_id != 0 for entry in api.list_allocations())

    check_promise(poll_until(lambda: count_placed_allocations() == 5, 10), "one stays lost")
