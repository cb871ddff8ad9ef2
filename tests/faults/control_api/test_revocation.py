"""Calls that are waiting do not outlive their credential or a suspension."""

import grpc
from harness import check_promise, start_fleet, wait_until


def test_waiting_calls_give_a_revoked_credential_no_new_token():
    fleet = start_fleet(1)
    operator, tenant = fleet.connect_api(), fleet.connect_api("a2", fleet.create_tenant("acme"))
    allocation = tenant.create_allocation(128, 20)
    for _ in range(200):
        tenant.create_allocation(1, metadata=bytes(1024))
    filler = operator.create_allocation(40_000, 20)
    growth = tenant.start_call(
        "ResizeAllocation",
        allocation_id=allocation.id,
        row_counts=[30_000],
        queue_timeout_ms=25_000,
    )
    wait_until(operator.count_queued_requests)
    lists = [tenant.start_call("ListAllocations", paged=True) for _ in range(200)]
    lists[0].wait_for_result()

    operator.call("UpdateTenant", name="acme", rotate_credential=True)
    rotation = operator.call("UpdateAllocation", allocation_id=allocation.id, rotate_token=True)
    operator.call("DeleteAllocation", allocation_id=filler.id)

    for result in (call.wait_for_result() for call in lists):
        has_token = result.ok and rotation.allocation.token in result.value.SerializeToString()
        check_promise(not has_token, "a list for the revoked credential has the new token")
    check_promise(growth.wait_for_result().code == "UNAUTHENTICATED", "the growth has run")


def test_waiting_clear_does_not_run_after_a_suspension():
    fleet = start_fleet(2)
    operator, tenant = fleet.connect_api(), fleet.connect_api("a2", fleet.create_tenant("acme"))
    large, small = tenant.create_allocation(50_000, 20), tenant.create_allocation(2)

    def start_access(api, allocation, **fields):
        return api.start_call("AccessMemory", allocation_id=allocation.id, epoch=1, **fields)

    def read_words():
        snapshot = start_access(operator, small, snapshot=True).wait_for_result().get_value()
        return list(snapshot.arrays[0].words)

    assert start_access(tenant, small, load=[{"words": [7, 7]}]).wait_for_result().ok
    snapshots = [start_access(tenant, large, snapshot=True) for _ in range(16)]
    clear = start_access(tenant, small, clear=True)
    snapshots[0].wait_for_result()
    operator.call("UpdateTenant", name="acme", suspended=True)
    words_at_suspension = read_words()
    clear.wait_for_result()
    check_promise(read_words() == words_at_suspension, "the clear ran after the suspension")


def test_rotation_ends_a_watch_that_has_no_changes():
    fleet = start_fleet(1)
    tenant = fleet.connect_api("a2", fleet.create_tenant("acme"))
    watch = tenant.open_watch(timeout_s=15)
    assert next(watch).complete
    fleet.connect_api().call("UpdateTenant", name="acme", rotate_credential=True)
    try:
        list(watch)
    except grpc.RpcError as error:
        check_promise(error.code().name == "UNAUTHENTICATED", f"the watch ended with {error}")
    else:
        raise AssertionError("the watch ended without an error")


def read_by_token(api, allocation):
    """Returns the status codes of a get and of a watch."""
    get = api.try_call("GetAllocation", allocation_id=allocation.id, token=allocation.token)
    try:
        next(api.open_watch(tokens=allocation.token))
    except grpc.RpcError as error:
        return [get.code, error.code().name]
    return [get.code, "OK"]


def test_credential_of_a_deleted_tenant_reads_nothing_of_a_later_tenant_with_its_name():
    fleet = start_fleet(1)
    operator, deleted = fleet.connect_api(), fleet.connect_api("a2", fleet.create_tenant("acme"))
    operator.call("DeleteTenant", name="acme")
    successor = fleet.connect_api("a2", fleet.create_tenant("acme"))
    allocation = successor.create_allocation()

    for _ in range(3):
        codes = read_by_token(deleted, allocation)
        check_promise(codes == ["UNAUTHENTICATED"] * 2, f"the deleted tenant gets {codes}")
        operator.call("UpdateTenant", name="acme", rotate_credential=True)
        codes = read_by_token(successor, allocation)
        check_promise(codes == ["OK"] * 2, f"the rotated credential gets {codes}")
