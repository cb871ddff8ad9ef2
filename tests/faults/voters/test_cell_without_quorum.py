"""One of two cells reaches a minority of its switches, and cannot acknowledge a change."""

import time

from harness import check_promise, make_spec, start_fleet


def connect_tenants(fleet):
    return [fleet.connect_api(profile=fleet.create_tenant(f"tenant{index}")) for index in range(6)]


def test_creates_and_tenant_changes_use_the_other_cell():
    fleet = start_fleet(10, 2)
    apis = connect_tenants(fleet)
    fleet.partition(["s8", "s9", "s10"], fleet.allocators)
    time.sleep(6)

    for api in apis:
        result = api.try_call("CreateAllocation", spec=make_spec(), timeout_s=10)
        check_promise(result.ok, f"a create got {result}")
    for method in ("CreateTenant", "DeleteTenant"):
        result = fleet.connect_api().try_call(method, name="acme", timeout_s=10)
        check_promise(result.ok, f"{method} got {result}")


def test_drain_leaves_no_allocation_between_the_cells():
    fleet = start_fleet(10, 2)
    operator = fleet.connect_api()
    allocations = [api.create_allocation() for api in connect_tenants(fleet)]
    allocation = next(allocation for allocation in allocations if allocation.switch_id > 5)
    peer_ids = [switch_id for switch_id in range(6, 11) if switch_id != allocation.switch_id]
    fleet.partition([f"s{switch_id}" for switch_id in peer_ids[:3]], fleet.allocators)
    time.sleep(6)

    operator.try_call("MoveAllocation", allocation_id=allocation.id, switch_id=1, timeout_s=3)
    for switch_id in (peer_ids[3], allocation.switch_id):
        spec = {"id": switch_id}
        operator.try_call("ChangeSwitch", action="ACTION_DRAIN", spec=spec, timeout_s=2)

    result = operator.try_call("GetAllocation", allocation_id=allocation.id, timeout_s=10)
    check_promise(result.ok, f"a get returned {result}")


def test_changes_with_a_queue_timeout_outlast_the_lack_of_a_quorum():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation = api.create_allocation(rack=3)
    time.sleep(1)
    fleet.partition(list(fleet.switches)[:3], fleet.allocators)
    time.sleep(1.5)
    calls = [
        api.start_call("CreateAllocation", spec=make_spec(), queue_timeout_ms=30_000),
        api.start_call(
            "ResizeAllocation",
            allocation_id=allocation.id,
            row_counts=[256],
            queue_timeout_ms=30_000,
        ),
    ]
    time.sleep(4)
    fleet.heal_partitions()
    results = [call.wait_for_result() for call in calls]
    check_promise(all(result.ok for result in results), f"the changes got {results}")
