"""Requests for an allocation that has left the cell that created it."""

from harness import check_promise, poll_until, start_fleet, wait_until


def test_allocation_is_reachable_after_moving_through_every_cell():
    cell_count = 12
    api = start_fleet(cell_count, cell_count=cell_count).connect_api()
    fields = {"allocation_id": api.create_allocation(128).id}
    for switch_id in [*range(1, cell_count + 1), 10, 3, cell_count]:
        api.call("MoveAllocation", switch_id=switch_id, **fields)
        result = api.try_call("GetAllocation", **fields)
        check_promise(result.ok, f"a get after the move to switch {switch_id} got {result}")
        assert result.value.switch_id == switch_id
        api.call("ResizeAllocation", row_counts=[128 + switch_id], **fields)
    api.call("DeleteAllocation", **fields)


def test_growth_beyond_an_initial_quota_does_not_move_a_drained_allocation():
    fleet = start_fleet(2, cell_count=2)
    tenant = fleet.connect_api(profile=fleet.create_tenant("acme", "--quota-words", "10000"))
    operator = fleet.connect_api()
    allocation_id = tenant.create_allocation(4000).id
    operator.call("ChangeSwitch", action="ACTION_DRAIN", spec={"id": 1})
    wait_until(lambda: tenant.get_allocation(allocation_id).switch_id == 2)
    operator.call("ChangeSwitch", action="ACTION_ADD", spec={"id": 1}, skip_fill=True)
    tenant.create_allocation(4000)

    result = tenant.try_call("ResizeAllocation", allocation_id=allocation_id, row_counts=[8000])

    assert result.code == "RESOURCE_EXHAUSTED"
    check_promise(tenant.get_allocation(allocation_id).switch_id == 2, "the allocation moved")
    tenant.call("ResizeAllocation", allocation_id=allocation_id, row_counts=[6000])


def start_fleet_with_allocation_outside_home(home_row_count):
    """The tenant has a quota, and an allocation on s2. The operator fills s1, the home cell."""
    fleet = start_fleet(2, cell_count=2)
    tenant, operator = fleet.connect_api(profile=fleet.create_tenant("acme")), fleet.connect_api()
    filler_id = operator.create_allocation(home_row_count, 20, rack=0).id
    allocation_id = tenant.create_allocation(128, 20).id
    tenant.call("MoveAllocation", allocation_id=allocation_id, switch_id=2)
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1_000_000})
    return fleet, tenant, allocation_id, filler_id


def test_growth_without_memory_in_the_home_cell_does_not_move_its_allocation():
    _, tenant, allocation_id, _ = start_fleet_with_allocation_outside_home(60_000)

    result = tenant.try_call("ResizeAllocation", allocation_id=allocation_id, row_counts=[10_000])

    assert result.code == "RESOURCE_EXHAUSTED"
    check_promise(tenant.get_allocation(allocation_id).switch_id == 2, "the allocation moved")
    change = tenant.call("ResizeAllocation", allocation_id=allocation_id, row_counts=[5000])
    assert change.allocation.switch_id == 1


def test_queued_growth_waits_until_the_home_cell_has_room_for_its_allocation():
    fleet, tenant, allocation_id, filler_id = start_fleet_with_allocation_outside_home(65_536)
    growth = {"allocation_id": allocation_id, "row_counts": [10_000]}
    expired = tenant.try_call("ResizeAllocation", queue_timeout_ms=1200, **growth)
    check_promise("queue timeout expired" in expired.message, f"the growth got {expired}")

    call = tenant.start_call("ResizeAllocation", queue_timeout_ms=20_000, **growth)
    assert not poll_until(call.is_done, 1.2)
    fleet.connect_api().call("DeleteAllocation", allocation_id=filler_id)

    assert call.wait_for_result().value.allocation.switch_id == 1


def test_lost_allocation_outside_the_home_cell_can_grow():
    fleet, tenant, allocation_id, _ = start_fleet_with_allocation_outside_home(128)
    fleet.kill("s2")
    options = ["--fleet", fleet.fleet_path, "--id", 2, "--report-exit"]
    assert fleet.run_program("capsule-switch", *options).returncode == 0

    result = tenant.try_call("ResizeAllocation", allocation_id=allocation_id, row_counts=[10_000])

    check_promise(result.ok, f"the growth got {result}")
    assert (result.value.allocation.epoch, result.value.allocation.switch_id) == (2, 1)


def test_growth_beyond_the_default_quota_of_its_cell_moves_to_another_cell():
    fleet = start_fleet(4, cell_count=2)
    tenant = fleet.connect_api(profile=fleet.create_tenant("acme"))
    allocation_id = tenant.create_allocation(30_000, 20).id
    tenant.create_allocation(30_000, 20)

    result = tenant.try_call("ResizeAllocation", allocation_id=allocation_id, row_counts=[40_000])

    check_promise(result.ok, f"the growth got {result}")
    assert result.value.allocation.switch_id > 2
