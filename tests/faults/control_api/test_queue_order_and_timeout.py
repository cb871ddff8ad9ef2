"""The admission queue keeps a tenant's order and each request's timeout."""

import time

from harness import (
    check_promise,
    make_request_id,
    run_in_background,
    start_fleet,
    try_call,
    wait_until,
)

import capsule


def queue_growth(tenant, operator, allocation):
    """Returns the request ID and the pending call."""
    request_id, queued_count = make_request_id(), operator.count_queued_requests()
    fields = {"allocation_id": allocation.id, "row_counts": [20000], "queue_timeout_ms": 25000}
    call = tenant.start_call("ResizeAllocation", request_id=request_id, **fields)
    wait_until(lambda: operator.count_queued_requests() == queued_count + 1)
    return request_id, call


def test_queued_growth_keeps_its_position_while_its_allocation_is_busy():
    fleet = start_fleet(3)
    operator, tenant = fleet.connect_api(), fleet.connect_api(profile=fleet.create_tenant("acme"))
    allocations = [tenant.create_allocation(1024, 20, rack=0) for _ in range(2)]
    blocker = operator.create_allocation(60000, 20, rack=0)
    for _ in range(10):
        growths = dict(queue_growth(tenant, operator, allocation) for allocation in allocations)
        # Each deletion makes the leader retry the queue, during a change of the first allocation.
        for _ in range(10):
            small = operator.create_allocation(rack=1)
            deletion = operator.start_call("DeleteAllocation", allocation_id=small.id)
            tenant.call("UpdateAllocation", allocation_id=allocations[0].id, rotate_token=True)
            assert deletion.wait_for_result().ok
        wait_until(lambda: operator.count_queued_requests() == 2)

        # This frees memory for one growth.
        operator.call("ResizeAllocation", allocation_id=blocker.id, row_counts=[40000])
        wait_until(lambda growths=growths: any(call.is_done() for call in growths.values()))
        for request_id in growths:
            tenant.try_call("CancelRequest", request_id=request_id)
        older, newer = (call.wait_for_result() for call in growths.values())
        check_promise(not newer.ok, f"the newer growth was granted, and the older got {older}")
        assert older.ok

        tenant.call("ResizeAllocation", allocation_id=allocations[0].id, row_counts=[1024])
        operator.call("ResizeAllocation", allocation_id=blocker.id, row_counts=[60000])


def test_failover_does_not_restart_the_queue_timeout():
    fleet = start_fleet(3)
    operator, client = fleet.connect_client(), fleet.connect_client(fleet.create_tenant("acme"))
    blockers = [operator.create_allocation([capsule.Table(60000, 20)]) for _ in range(3)]
    leader = fleet.wait_for_leader()
    tables = [capsule.Table(20000, 20)]
    create = run_in_background(try_call, client.create_allocation, tables, queue_timeout=10)
    wait_until(fleet.connect_api().count_queued_requests)

    time.sleep(7)
    fleet.kill(leader)
    time.sleep(7)
    operator.delete_allocation(blockers[0])

    allocation, error = create.result()
    check_promise(not allocation, "a request with a queue timeout of 10 s was granted after 14 s")
    assert isinstance(error, capsule.RefusedError)
