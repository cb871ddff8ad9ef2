"""Tenants keep their quotas, rack groups and results when a cell loses all its switches."""

import pytest
from harness import check_promise, make_request_id, make_spec, start_fleet, wait_until

QUOTA_OPTIONS = ["--quota-words", 100_000]
GROUP = {"anti_affinity_group": "replicas"}


def remove_switches(fleet, *switch_ids):
    for command in ("drain", "remove"):
        for switch_id in switch_ids:
            fleet.run_cli("switch", command, switch_id)


def add_switch(fleet, switch_id):
    fleet.run_cli("switch", "add", switch_id, "--fleet", fleet.fleet_path, "--no-fill")
    api = fleet.connect_api()
    spec = make_spec(racks={"allowed_racks": [switch_id - 1]})
    result = wait_until(lambda: api.try_call("CreateAllocation", spec=spec).value)
    api.call("DeleteAllocation", allocation_id=result.allocation.id)


def check_create(api, row_count=128, **spec_fields):
    result = api.try_call("CreateAllocation", spec=make_spec(row_count, **spec_fields))
    check_promise(result.ok, f"another cell has room, but the create got {result}")
    return result.value.allocation


def test_new_tenant_with_a_quota_allocates_after_a_cell_was_emptied():
    fleet = start_fleet(4, cell_count=2)
    for switch_id in (3, 4):
        remove_switches(fleet, switch_id)

    operator_profile = fleet.restrict_profile(["a1"])
    for name in ("first", "second"):
        options = [*QUOTA_OPTIONS, "--output-profile", fleet.make_profile_path()]
        fleet.run_cli("tenant", "create", name, *options, profile=operator_profile)
        output = fleet.try_cli("alloc", "create", "--tenant", name)
        check_promise("error" not in output, f"tenant {name} cannot allocate: {output}")


def test_drained_allocation_grows_up_to_the_quota():
    fleet = start_fleet(3, cell_count=3)
    api = fleet.connect_api(profile=fleet.create_tenant("acme", *QUOTA_OPTIONS))
    allocation = api.create_allocation(30_000)
    remove_switches(fleet, allocation.switch_id)

    result = api.try_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[100_000])

    check_promise(result.ok, f"the growth got {result}")
    result = api.try_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[100_001])
    assert "has a quota of 100000 words" in result.message


def test_concurrent_copies_of_creates_run_once_and_within_the_quota():
    fleet = start_fleet(3, cell_count=3)
    profile = fleet.create_tenant("acme", *QUOTA_OPTIONS)
    apis = [fleet.connect_api(replica, profile) for replica in fleet.allocators]
    remove_switches(fleet, apis[0].create_allocation(30_000).switch_id)

    requests = [{"request_id": make_request_id(), "spec": make_spec(10_000)} for _ in range(12)]
    calls = [[api.start_call("CreateAllocation", **fields) for api in apis] for fields in requests]

    for copies in calls:
        results = [call.wait_for_result() for call in copies]
        assert (
            len({result.value.allocation.id if result.ok else result.code for result in results})
            == 1
        )
    allocation_count = len(apis[0].list_allocations())
    check_promise(allocation_count == 8, f"the tenant has {allocation_count} allocations")


@pytest.mark.parametrize("has_quota", [True, False], ids=["quota", "rack_group"])
def test_repeated_creates_get_their_results_after_a_cell_has_returned(has_quota):
    fleet = start_fleet(3, cell_count=3)
    options = QUOTA_OPTIONS if has_quota else []
    api = fleet.connect_api(profile=fleet.create_tenant("acme", *options))
    spec = make_spec(racks={} if has_quota else GROUP)
    allocations = {}
    for step in range(4):
        request_id = make_request_id()
        result = api.try_call("CreateAllocation", request_id=request_id, spec=spec)
        check_promise(result.ok, f"create {step} got {result}")
        allocation = allocations[request_id] = result.value.allocation
        api.call("DeleteAllocation", allocation_id=allocation.id)
        if step == 2:
            add_switch(fleet, 1)
        if step < 3:
            remove_switches(fleet, allocation.switch_id)

    assert [allocation.switch_id for allocation in allocations.values()] == [1, 2, 3, 1]
    for request_id, allocation in allocations.items():
        result = api.call("CreateAllocation", request_id=request_id, spec=spec)
        assert result.allocation.id == allocation.id
    assert not api.list_allocations()


def test_rack_group_stays_in_its_rack_after_another_cell_gets_a_switch():
    fleet = start_fleet(4, cell_count=2)
    profile = fleet.create_tenant("acme")
    remove_switches(fleet, 1, 2)
    first = check_create(fleet.connect_api(profile=profile), racks={"affinity_group": "pair"})
    add_switch(fleet, 1)
    add_switch(fleet, 2)
    fleet.kill(*fleet.allocators)
    fleet.start(*fleet.allocators)
    fleet.wait_until_ready()

    api = fleet.connect_api("a2", profile)
    assert check_create(api, racks={"affinity_group": "pair"}).rack == first.rack
    result = api.try_call("MoveAllocation", allocation_id=first.id, switch_id=1)
    assert "constraints exclude" in result.message


def test_lost_member_of_a_rack_group_serves_in_another_cell():
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    member = api.create_allocation(racks=GROUP)

    fleet.kill("s1")
    wait_until(lambda: "error" not in fleet.try_cli("switch", "remove", 1, "--force"))

    wait_until(lambda: api.get_allocation(member.id).switch_id == 2)


def test_create_is_queued_and_cancelled_in_the_remaining_cell():
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme", "--quota-words", 10_000_000))
    operator = fleet.connect_api()
    remove_switches(fleet, 1)
    first = check_create(api, 40_000, array_count=20)
    fields = {"spec": make_spec(40_000, 20), "queue_timeout_ms": 20_000}
    request_id = make_request_id()
    cancelled = api.start_call("CreateAllocation", request_id=request_id, **fields)
    granted = api.start_call("CreateAllocation", **fields)
    wait_until(lambda: operator.count_queued_requests() == 2)

    api.call("CancelRequest", request_id=request_id)
    api.call("DeleteAllocation", allocation_id=first.id)

    assert cancelled.wait_for_result().code == "CANCELLED"
    assert granted.wait_for_result().ok
    assert api.try_call("CreateAllocation", request_id=request_id, **fields).code == "CANCELLED"


def test_create_is_refused_while_no_cell_has_a_switch():
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme", *QUOTA_OPTIONS))
    remove_switches(fleet, 1, 2)

    assert api.try_call("CreateAllocation", spec=make_spec()).code == "RESOURCE_EXHAUSTED"
    add_switch(fleet, 2)
    check_create(api)


@pytest.mark.parametrize("method", ["CreateAllocation", "ResizeAllocation", "MoveAllocation"])
def test_cell_is_used_again_once_its_switch_is_replaced(method):
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme", "--quota-words", 402_560))
    fleet.connect_api().create_allocation(60_000, 20, rack=1)
    remove_switches(fleet, 1)
    allocation_id = check_create(api, array_count=20).id
    assert api.try_call("CreateAllocation", spec=make_spec(20_000, 20)).code == "RESOURCE_EXHAUSTED"
    add_switch(fleet, 1)
    fields = {
        "CreateAllocation": {"spec": make_spec(20_000, 20)},
        "ResizeAllocation": {"allocation_id": allocation_id, "row_counts": [20_000]},
        "MoveAllocation": {"allocation_id": allocation_id, "switch_id": 1},
    }

    result = api.try_call(method, **fields[method])

    check_promise(result.ok, f"switch 1 is empty, but the call got {result}")
    assert "has a quota of" in api.try_call("CreateAllocation", spec=make_spec(20_001, 20)).message


@pytest.mark.parametrize("has_new_switch", [False, True], ids=["without_quota", "new_switch"])
def test_queued_create_gets_memory_that_is_freed_after_a_cell_was_emptied(has_new_switch):
    fleet = start_fleet(2, cell_count=2)
    quota_words = 10_000_000 if has_new_switch else 0
    api = fleet.connect_api(profile=fleet.create_tenant("acme", "--quota-words", quota_words))
    operator = fleet.connect_api()
    remove_switches(fleet, 1)
    first = api.create_allocation(40_000, 20)
    call = api.start_call("CreateAllocation", spec=make_spec(40_000, 20), queue_timeout_ms=10_000)
    wait_until(lambda: operator.count_queued_requests() == 1)
    if has_new_switch:
        add_switch(fleet, 1)
        wait_until(lambda: api.create_allocation().switch_id == 1)

    api.call("DeleteAllocation", allocation_id=first.id)

    result = call.wait_for_result()
    check_promise(result.ok, f"switch 2 is empty, but the queued create got {result}")


def test_queued_create_gets_a_switch_that_is_added_to_another_cell():
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme", *QUOTA_OPTIONS))
    operator = fleet.connect_api()
    remove_switches(fleet, 2)
    fleet.run_cli("switch", "drain", 1)
    call = api.start_call("CreateAllocation", spec=make_spec(), queue_timeout_ms=10_000)
    wait_until(lambda: operator.count_queued_requests() == 1)

    add_switch(fleet, 2)

    result = call.wait_for_result()
    check_promise(result.ok, f"switch 2 is empty, but the queued create got {result}")


@pytest.mark.parametrize("has_new_switch", [False, True])
def test_allocation_that_cannot_leave_its_rack_grows_in_place(has_new_switch):
    fleet = start_fleet(2, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme", *QUOTA_OPTIONS))
    remove_switches(fleet, 1)
    allocation = api.create_allocation(rack=1)
    if has_new_switch:
        add_switch(fleet, 1)
        wait_until(lambda: api.create_allocation().switch_id == 1)

    result = api.try_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[2000])

    check_promise(result.ok, f"switch 2 and the quota have room, but the growth got {result}")
