"""No move, growth, drain or queued request takes a tenant beyond its quota."""

from harness import (
    SWITCH_WORDS,
    add_filter_rules,
    check_promise,
    make_spec,
    poll_until,
    start_fleet,
    wait_until,
)


def start_two_cells(*tenant_options):
    """Returns the control APIs of a tenant and of the operator."""
    fleet = start_fleet(4, cell_count=2)
    profile = fleet.create_tenant("alpha", *tenant_options)
    return fleet.connect_api(profile=profile), fleet.connect_api()


def test_queued_creates_count_other_cells_under_a_new_quota():
    tenant, operator = start_two_cells()
    blockers = [operator.create_allocation(60_000, 20, rack=rack) for rack in (0, 1)]
    tenant.create_allocation(50_000, 20, rack=2)
    calls = []
    for row_count in (30_000, 10_000):
        spec = make_spec(row_count, 20, racks={"allowed_racks": [0]})
        calls.append(tenant.start_call("CreateAllocation", spec=spec, queue_timeout_ms=25_000))
        wait_until(lambda: operator.count_queued_requests() == len(calls))
    operator.call("UpdateTenant", name="alpha", limits={"quota_words": 60_000 * 20})
    operator.call("DeleteAllocation", allocation_id=blockers[0].id)
    codes = [call.wait_for_result().code for call in calls]
    check_promise(codes == ["RESOURCE_EXHAUSTED", "OK"], f"the creates got {codes}")


def test_allocation_that_a_drain_takes_from_a_full_cell_counts_toward_the_quota():
    tenant, operator = start_two_cells("--quota-words", str(30_000 * 20))
    operator.create_allocation(60_000, 20, rack=1)
    allocation = tenant.create_allocation(29_000, 20)
    operator.call("ChangeSwitch", action="ACTION_DRAIN", spec={"id": 1})
    check_promise(
        poll_until(lambda: tenant.get_allocation(allocation.id).switch_id > 2, 20),
        "the drain is blocked while the other cell is empty",
    )
    assert "quota" in tenant.try_call("CreateAllocation", spec=make_spec(1001, 20)).message
    tenant.create_allocation(1000, 20)
    growth = tenant.try_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[29_001])
    assert "quota" in growth.message


def test_allocation_that_has_moved_home_counts_once():
    tenant, operator = start_two_cells()
    allocation = tenant.create_allocation(1000)
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=3)
    operator.call("UpdateTenant", name="alpha", limits={"quota_words": 1500})
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
    growth = tenant.try_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[1500])
    check_promise(growth.ok, f"a growth within the quota got {growth}")
    assert growth.value.allocation.switch_id <= 2


def test_concurrent_growths_return_versions_that_exist():
    tenant, operator = start_two_cells()
    exported, growing = (tenant.create_allocation(16) for _ in range(2))
    tenant.call("MoveAllocation", allocation_id=exported.id, switch_id=3)
    operator.call("UpdateTenant", name="alpha", limits={"quota_words": 1_000_000})
    calls = [
        tenant.start_call("ResizeAllocation", allocation_id=growing.id, row_counts=[1000 * index])
        for index in range(1, 200)
    ]
    versions = [call.wait_for_result().get_value().allocation.version for call in calls]
    check_promise(sorted(versions) == list(range(2, 201)), f"the versions are {versions}")
    assert tenant.get_allocation(growing.id).version == 200


def test_queued_create_keeps_its_position_during_a_tenant_update():
    tenant, operator = start_two_cells("--quota-words", str(10 * SWITCH_WORDS))
    blockers = [tenant.create_allocation(60_000, 20) for _ in range(4)]
    calls = []
    for rate in (100_000, 200_000):
        operator.call("UpdateTenant", name="alpha", limits={"max_packets_per_s": rate})
        spec = make_spec(60_000, 20)
        calls.append(tenant.start_call("CreateAllocation", spec=spec, queue_timeout_ms=25_000))
        wait_until(lambda: operator.count_queued_requests() == len(calls))
    tenant.call("DeleteAllocation", allocation_id=blockers[0].id)
    wait_until(lambda: any(call.is_done() for call in calls))
    check_promise(not calls[1].is_done(), "the later create got the memory")
    assert calls[0].wait_for_result().ok


def test_quota_counts_a_failed_move_once():
    fleet = start_fleet(4, cell_count=2)
    tenant, operator = fleet.connect_api(profile=fleet.create_tenant("acme")), fleet.connect_api()
    allocation_id = tenant.create_allocation(51200, 10).id
    fleet.partition(["s1"], ["s3"])
    move = tenant.start_call("MoveAllocation", allocation_id=allocation_id, switch_id=3)
    wait_until(lambda: tenant.get_allocation(allocation_id).move_destination_switch_id == 3)
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1_000_000})
    assert move.wait_for_result().code == "ABORTED"

    create = tenant.start_call("CreateAllocation", spec=make_spec())
    poll_until(create.is_done, 1)
    fleet.heal_partitions()

    result = create.wait_for_result()
    check_promise(result.ok, f"a create within the quota got {result}")


def test_create_waits_for_the_quota_that_a_mixed_resize_holds_while_it_moves():
    fleet = start_fleet(3)
    tenant = fleet.connect_api(profile=fleet.create_tenant("acme", "--quota-words", "750000"))
    tables = [{"row_count": row_count, "array_count": 10} for row_count in (30_000, 2000)]
    allocation = tenant.call("CreateAllocation", spec={"tables": tables}).allocation
    fleet.connect_api().create_allocation(950_000, rack=allocation.rack)
    # Only the transfer is blocked. It gives the new switch 700,000 words, before the shrink.
    source_ip = fleet.get_ip(f"s{allocation.switch_id}")
    switch_ips = ",".join(map(fleet.get_ip, fleet.switches))
    add_filter_rules(f"ip saddr {source_ip} ip daddr {{{switch_ips}}} ip protocol tcp drop")
    resize = tenant.start_call(
        "ResizeAllocation", allocation_id=allocation.id, row_counts=[2000, 40_000]
    )
    wait_until(lambda: tenant.get_state(allocation.id) == "MOVING")

    create = tenant.start_call("CreateAllocation", spec=make_spec(16_000, 20))
    excessive_create = tenant.try_call("CreateAllocation", spec=make_spec(17_000, 20))
    is_answered = poll_until(create.is_done, 0.5)
    fleet.heal_partitions()

    check_promise(not is_answered, f"a create during the move got {create.wait_for_result().code}")
    assert excessive_create.code == "RESOURCE_EXHAUSTED"
    assert resize.wait_for_result().ok
    assert create.wait_for_result().ok


def test_quota_is_exact_and_answered_at_once_during_a_drain():
    fleet = start_fleet(6, cell_count=3)
    tenant = fleet.connect_api(profile=fleet.create_tenant("acme", "--quota-words", 2048))
    allocation = tenant.create_allocation(1024, racks={"allowed_racks": [0, 2]})
    switch_ips = "{" + ",".join(map(fleet.get_ip, fleet.switches)) + "}"
    add_filter_rules(f"ip saddr {switch_ips} ip daddr {switch_ips} ip protocol tcp drop")
    spec = {"id": allocation.switch_id}
    fleet.connect_api().call("ChangeSwitch", action="ACTION_DRAIN", spec=spec)
    wait_until(lambda: tenant.get_state(allocation.id) == "MOVING")

    codes = [
        tenant.try_call("CreateAllocation", spec=make_spec(row_count), timeout_s=3).code
        for row_count in (1025, 1024)
    ]

    check_promise(codes == ["RESOURCE_EXHAUSTED", "OK"], f"the creates got {codes}")
