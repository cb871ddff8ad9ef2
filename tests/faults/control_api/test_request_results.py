"""Every copy of a request gets one result, whatever cancellations and moves between cells occur."""

import time

import pytest
from harness import check_promise, make_request_id, make_spec, start_fleet, wait_until

SWITCH_COUNT = 6
# Switches 1 to 3, in racks 0 to 2, are the tenant's home cell.
REMOTE_SWITCH_ID = 4


def start_two_cells():
    """Returns the control APIs of a tenant and of the operator."""
    fleet = start_fleet(SWITCH_COUNT, cell_count=2)
    return fleet.connect_api(profile=fleet.create_tenant("alpha")), fleet.connect_api()


def fill_racks(operator, racks, row_count=60_000):
    return [operator.create_allocation(row_count, 20, rack=rack) for rack in racks]


def create_remote_allocation(tenant, row_count=1024):
    allocation = tenant.create_allocation(row_count, 20)
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=REMOTE_SWITCH_ID)
    return allocation


def make_request(**fields):
    return {"request_id": make_request_id(), **fields}


def get_row_count(api, allocation):
    return api.get_allocation(allocation.id).spec.tables[0].row_count


@pytest.mark.parametrize("moves_home", [False, True])
def test_late_cancellation_does_not_replace_a_result(moves_home):
    tenant, _ = start_two_cells()
    allocation = create_remote_allocation(tenant)
    shrink = make_request(allocation_id=allocation.id, row_counts=[128])
    tenant.call("ResizeAllocation", **shrink)
    cancellation = tenant.try_call("CancelRequest", request_id=shrink["request_id"])
    assert cancellation.code == "FAILED_PRECONDITION"
    if moves_home:
        tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
    retry = tenant.try_call("ResizeAllocation", **shrink)
    check_promise(retry.ok, f"the retry of a shrink that ran got {retry}")


def test_cancellation_during_a_growth_between_cells_agrees_with_its_result():
    tenant, operator = start_two_cells()
    fill_racks(operator, range(3), 30_000)
    for delay_ms in range(20):
        allocation = tenant.create_allocation(30_000, 20)
        growth = make_request(allocation_id=allocation.id, row_counts=[50_000])
        call = tenant.start_call("ResizeAllocation", **growth)
        time.sleep(delay_ms / 1000)
        cancellation = tenant.try_call("CancelRequest", request_id=growth["request_id"])
        codes = {call.wait_for_result().code, tenant.try_call("ResizeAllocation", **growth).code}
        outcome = (cancellation.code, codes, get_row_count(tenant, allocation))
        check_promise(
            outcome in [("OK", {"CANCELLED"}, 30_000), ("FAILED_PRECONDITION", {"OK"}, 50_000)],
            f"(cancellation, growth, row_count) is {outcome}",
        )
        tenant.call("DeleteAllocation", allocation_id=allocation.id)


def test_growth_that_expires_after_its_allocation_left_the_cell_stays_refused():
    tenant, operator = start_two_cells()
    allocations = [create_remote_allocation(tenant) for _ in range(2)]
    blockers = fill_racks(operator, range(SWITCH_COUNT))
    calls = []
    for allocation, timeout_ms in zip(allocations, (20_000, 4000), strict=True):
        growth = make_request(
            allocation_id=allocation.id, row_counts=[20_000], queue_timeout_ms=timeout_ms
        )
        calls.append(tenant.start_call("ResizeAllocation", **growth))
        wait_until(lambda: operator.count_queued_requests() == len(calls) or calls[-1].is_done())
    operator.call("MoveAllocation", allocation_id=allocations[1].id, switch_id=1)
    assert calls[1].wait_for_result().code == "RESOURCE_EXHAUSTED"
    operator.call("DeleteAllocation", allocation_id=blockers[0].id)
    retry = tenant.try_call("ResizeAllocation", **growth)
    check_promise(retry.code == "RESOURCE_EXHAUSTED", f"the retry of a refused growth got {retry}")


def test_retry_with_another_queue_timeout_gets_the_first_result():
    tenant, operator = start_two_cells()
    blockers = fill_racks(operator, range(SWITCH_COUNT))
    granted, refused = (make_request(spec=make_spec(20_000, 20)) for _ in range(2))
    assert tenant.try_call("CreateAllocation", **refused).code == "RESOURCE_EXHAUSTED"
    call = tenant.start_call("CreateAllocation", queue_timeout_ms=20_000, **granted)
    wait_until(lambda: operator.count_queued_requests() == 1)
    operator.call("DeleteAllocation", allocation_id=blockers[0].id)
    assert call.wait_for_result().ok
    codes = [
        tenant.try_call("CreateAllocation", **granted).code,
        tenant.try_call("CreateAllocation", queue_timeout_ms=1000, **refused).code,
    ]
    check_promise(codes == ["OK", "RESOURCE_EXHAUSTED"], f"the retries got {codes}")


def test_operator_cancels_a_tenant_request_that_no_leader_knows():
    tenant, operator = start_two_cells()
    request_id = make_request_id()
    operator.call("CancelRequest", request_id=request_id, tenant="alpha")
    result = tenant.try_call("CreateAllocation", request_id=request_id, spec=make_spec())
    check_promise(result.code == "CANCELLED", f"the cancelled create got {result}")


def test_operator_cancels_its_own_request_and_not_a_tenant_request_with_the_same_id():
    tenant, operator = start_two_cells()
    blockers = fill_racks(operator, range(SWITCH_COUNT))
    create = {"request_id": make_request_id(), "tenant": "alpha", "spec": make_spec(20_000, 20)}
    calls = [
        api.start_call("CreateAllocation", queue_timeout_ms=20_000, **create)
        for api in (operator, tenant)
    ]
    wait_until(lambda: operator.count_queued_requests() == 2)
    for _ in range(2):
        operator.call("CancelRequest", request_id=create["request_id"], tenant="alpha")
    operator.call("DeleteAllocation", allocation_id=blockers[0].id)
    codes = [call.wait_for_result().code for call in calls]
    check_promise(codes == ["CANCELLED", "OK"], f"the operator and the tenant got {codes}")


def test_cancellation_of_a_queued_growth_succeeds():
    tenant, operator = start_two_cells()
    fill_racks(operator, range(SWITCH_COUNT))
    growth = make_request(allocation_id=tenant.create_allocation(100, 20).id, row_counts=[30_000])
    call = tenant.start_call("ResizeAllocation", queue_timeout_ms=20_000, **growth)
    wait_until(lambda: operator.count_queued_requests() == 1)
    cancellation = tenant.try_call("CancelRequest", request_id=growth["request_id"])
    assert call.wait_for_result().code == "CANCELLED"
    check_promise(cancellation.ok, f"the cancellation got {cancellation}")


def test_results_outlast_the_deletion_of_an_allocation_in_another_cell():
    tenant, _ = start_two_cells()
    allocation = create_remote_allocation(tenant, 10)
    start_time = time.monotonic()
    shrink = make_request(allocation_id=allocation.id, row_counts=[5])
    tenant.call("ResizeAllocation", **shrink)
    # More results than move between cells with an allocation.
    calls = [
        tenant.start_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[20])
        for _ in range(300)
    ]
    assert all(call.wait_for_result().ok for call in calls)
    tenant.call("DeleteAllocation", allocation_id=allocation.id)
    while time.monotonic() < start_time + 16:
        retry = tenant.try_call("ResizeAllocation", **shrink)
        may_be_dropped = time.monotonic() > start_time + 11.9
        check_promise(
            retry.ok or (may_be_dropped and retry.code == "UNKNOWN"), f"the retry got {retry}"
        )
        time.sleep(0.2)


@pytest.mark.parametrize("switch_id", [1, REMOTE_SWITCH_ID])
def test_repeated_clear_of_a_deleted_allocation_is_not_refused(switch_id):
    tenant, _ = start_two_cells()
    allocation = tenant.create_allocation()
    fields = {"allocation_id": allocation.id, "epoch": 1, "clear": True}
    clear = make_request(**fields)
    tenant.call("AccessMemory", **clear)
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)
    tenant.call("DeleteAllocation", allocation_id=allocation.id)
    # The second round follows the removal of the forwarding record.
    for delay_s in (0.01, 3):
        time.sleep(delay_s)
        retry = tenant.try_call("AccessMemory", **clear)
        check_promise(retry.ok, f"the retry of a clear that ran got {retry}")
        assert tenant.try_call("AccessMemory", **fields).code == "NOT_FOUND"


def test_repeated_change_of_a_switch_does_not_run_again_in_its_new_cell():
    _, operator = start_two_cells()
    spec = {"id": 9, "node_address": "127.78.0.1:7501", "data_address": "127.78.0.1:7500"}
    operator.call("ChangeSwitch", action="ACTION_ADD", spec=spec | {"cell": 0})
    removal = make_request(action="ACTION_REMOVE", spec={"id": 9}, force=True)
    operator.call("ChangeSwitch", **removal)
    operator.call("ChangeSwitch", action="ACTION_ADD", spec=spec | {"cell": 1})
    operator.call("ChangeSwitch", **removal)
    switch_ids = [switch.spec.id for switch in operator.call("GetFleetStatus").cells[1].switches]
    check_promise(9 in switch_ids, "a late copy of the removal has removed the switch again")


def test_repeated_change_of_a_switch_gets_its_result_on_every_replica():
    fleet = start_fleet(SWITCH_COUNT, cell_count=2)
    apis = [fleet.connect_api(node) for node in fleet.allocators]
    spec = {"id": 9, "node_address": "127.78.0.1:7501", "data_address": "127.78.0.1:7500"}
    addition = make_request(action="ACTION_ADD", spec=spec)
    removal = make_request(action="ACTION_REMOVE", spec={"id": 9}, force=True)
    for request in (addition, removal):
        apis[0].call("ChangeSwitch", **request)

    repeats = [api.try_call("ChangeSwitch", **removal) for api in apis]
    apis[0].call("ChangeSwitch", action="ACTION_ADD", spec=spec | {"cell": 1})
    repeats += [api.try_call("ChangeSwitch", **addition) for api in apis]

    check_promise(all(repeat.ok for repeat in repeats), f"the repeats got {repeats}")
    assert apis[0].try_call("ChangeSwitch", action="ACTION_ADD", spec=spec).code == "ALREADY_EXISTS"


def test_refusal_of_the_front_end_is_repeated_after_its_reason_is_gone():
    operator = start_fleet(SWITCH_COUNT, cell_count=2).connect_api()
    spec = {"id": 9, "node_address": "127.78.0.1:7501", "data_address": "127.78.0.1:7500"}
    requests = {
        "ChangeSwitch": make_request(action="ACTION_REMOVE", spec={"id": 9}, force=True),
        "CreateAllocation": make_request(tenant="late", spec=make_spec()),
    }
    for method, request in requests.items():
        assert operator.try_call(method, **request).code == "NOT_FOUND"
    operator.call("ChangeSwitch", action="ACTION_ADD", spec=spec)
    operator.call("CreateTenant", name="late")

    for method, request in requests.items():
        repeat = operator.try_call(method, **request)
        check_promise(repeat.code == "NOT_FOUND", f"the repeat of {method} got {repeat}")
    assert not operator.list_allocations()


def test_operator_cancels_only_its_own_queued_request_after_a_failover():
    fleet = start_fleet(3)
    leader = fleet.wait_for_leader()
    follower = min(set(fleet.allocators) - {leader})
    tenant = fleet.connect_api(follower, fleet.create_tenant("alpha"))
    operator = fleet.connect_api(follower)
    fillers = fill_racks(operator, range(3))
    names = {"request_id": make_request_id(), "tenant": "alpha"}
    create = {"spec": make_spec(20_000, 20), "queue_timeout_ms": 20_000, **names}
    apis = [fleet.connect_api(leader), tenant]
    calls = [api.start_call("CreateAllocation", **create) for api in apis]
    wait_until(lambda: operator.count_queued_requests() == 2)
    fleet.kill(leader)

    for _ in range(2):
        wait_until(lambda: operator.try_call("CancelRequest", **names).ok)

    operator.call("DeleteAllocation", allocation_id=fillers[0].id)
    result = calls[1].wait_for_result()
    check_promise(result.ok, f"the tenant's create got {result}")
