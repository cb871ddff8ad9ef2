"""Requests for an allocation that has left the cell that created it."""

from harness import check_promise, make_spec, start_fleet, wait_until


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
    tenant.call("MoveAllocation", allocation_id=allocation_id, switch_id=1)
    tenant.call("ResizeAllocation", allocation_id=allocation_id, row_counts=[6000])


def test_tenant_with_a_quota_grows_in_any_cell():
    fleet = start_fleet(2, cell_count=2)
    tenant, operator = fleet.connect_api(profile=fleet.create_tenant("acme")), fleet.connect_api()
    fields = {"allocation_id": tenant.create_allocation(128, 20).id}
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1_000_000})

    for switch_id, row_count in [(2, 10_000), (1, 20_000)]:
        tenant.call("MoveAllocation", switch_id=switch_id, **fields)
        result = tenant.try_call("ResizeAllocation", row_counts=[row_count], **fields)

        check_promise(result.ok, f"the growth got {result}")
        assert result.value.allocation.switch_id == switch_id


def test_default_quota_allows_a_switch_for_each_cell():
    fleet = start_fleet(4, cell_count=2)
    tenant = fleet.connect_api(profile=fleet.create_tenant("acme"))
    allocation_id = tenant.create_allocation(30_000, 20).id
    tenant.create_allocation(30_000, 20)

    result = tenant.try_call("ResizeAllocation", allocation_id=allocation_id, row_counts=[40_000])

    check_promise(result.ok, f"the growth got {result}")
    assert "quota" in tenant.try_call("CreateAllocation", spec=make_spec(62_000, 20)).message
