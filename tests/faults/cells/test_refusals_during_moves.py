"""A request that fits before and after a move is not refused during it."""

from harness import add_filter_rules, check_promise, make_spec, poll_until, start_fleet, wait_until


def start_blocked_change(fleet, api, method, **fields):
    """Returns the call once its move has a destination. The copy waits for `heal_partitions`."""
    addresses = "{" + ",".join(map(fleet.get_ip, fleet.switches)) + "}"
    add_filter_rules(f"ip saddr {addresses} ip daddr {addresses} ip protocol tcp drop")
    call = api.start_call(method, **fields)
    wait_until(lambda: api.get_allocation(fields["allocation_id"]).move_destination_switch_id)
    return call


def check_both_succeed(fleet, move, request):
    poll_until(request.is_done, 0.15)
    fleet.heal_partitions()
    result = request.wait_for_result()
    assert move.wait_for_result().ok
    check_promise(result.ok, f"the request got {result}")


def test_create_waits_for_a_move_between_cells():
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api()
    allocation = api.create_allocation(40_000, 20)
    fields = {"allocation_id": allocation.id, "switch_id": 3 - allocation.switch_id}
    move = start_blocked_change(fleet, api, "MoveAllocation", **fields)

    create = api.start_call("CreateAllocation", spec=make_spec(40_000, 20))

    check_both_succeed(fleet, move, create)


def test_growth_into_another_cell_waits_for_a_move_there():
    fleet = start_fleet(4, cell_count=2)
    api = fleet.connect_api()
    for rack in (0, 1):
        api.create_allocation(60_000, 20, rack=rack)
    growing_id = api.create_allocation(1000, 20).id
    api.call("MoveAllocation", allocation_id=growing_id, switch_id=1)
    moving_id = api.create_allocation(40_000, 20).id
    move = start_blocked_change(fleet, api, "MoveAllocation", allocation_id=moving_id)

    growth = api.start_call("ResizeAllocation", allocation_id=growing_id, row_counts=[40_000])

    check_both_succeed(fleet, move, growth)


def test_create_waits_for_a_move_in_its_anti_affinity_group():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    racks = {"anti_affinity_group": "replicas"}
    members = [api.create_allocation(racks=racks) for _ in range(2)]
    move = start_blocked_change(fleet, api, "MoveAllocation", allocation_id=members[0].id)

    create = api.start_call("CreateAllocation", spec=make_spec(racks=racks))

    check_both_succeed(fleet, move, create)
    assert len({allocation.rack for allocation in api.list_allocations()}) == 3


def test_growth_into_another_cell_takes_no_default_quota_of_its_own_cell():
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    fields = {"allocation_id": api.create_allocation(5000, 20).id, "row_counts": [60_000]}
    fleet.connect_api().create_allocation(30_000, 20, rack=0)
    growth = start_blocked_change(fleet, api, "ResizeAllocation", **fields)

    create = api.start_call("CreateAllocation", spec=make_spec(10_000, 20))

    check_both_succeed(fleet, growth, create)
