"""Changes that wait for memory, for a quorum or for another cell."""

import time

from harness import check_promise, make_request_id, poll_until, start_fleet, wait_until
from harness.control_api import make_spec


def test_queued_create_ends_at_its_timeout_in_a_cell_without_a_quorum():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    for _ in range(3):
        api.create_allocation(40000, 20)
    fleet.partition(["s2", "s3"])
    time.sleep(4)

    create = api.start_call("CreateAllocation", spec=make_spec(40000, 20), queue_timeout_ms=1000)

    check_promise(poll_until(create.is_done, 3), "the create outlasted queue_timeout_ms by 2 s")
    assert create.wait_for_result().code == "RESOURCE_EXHAUSTED"


def test_growth_that_times_out_in_a_cell_without_a_quorum_does_not_run_later():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    allocation_id = api.create_allocation(rack=0).id
    fleet.partition(["s2", "s3"])
    time.sleep(4)
    growth = {
        "request_id": make_request_id(),
        "allocation_id": allocation_id,
        "row_counts": [256],
        "queue_timeout_ms": 1000,
    }

    start_time = time.monotonic()
    result = api.try_call("ResizeAllocation", timeout_s=3, **growth)

    check_promise(result.code == "RESOURCE_EXHAUSTED", f"the growth got {result}")
    assert time.monotonic() - start_time >= 0.99
    fleet.heal_partitions()
    wait_until(lambda: api.try_call("CreateAllocation", spec=make_spec()).ok)
    assert api.try_call("ResizeAllocation", **growth) == result
    assert api.get_allocation(allocation_id).spec.tables[0].row_count == 128


def move_out_of_silent_cell():
    """Starts a move to switch 4 just after most switches of the allocation's cell have stopped."""
    fleet = start_fleet(6, cell_count=2)
    api = fleet.connect_api()
    fields = {"allocation_id": api.create_allocation().id}
    api.call("MoveAllocation", switch_id=1, **fields)
    time.sleep(4)

    fleet.pause("s2", "s3")
    api.try_call("MoveAllocation", timeout_s=3, switch_id=4, **fields)
    return fleet, api, fields["allocation_id"]


def test_allocation_that_leaves_a_cell_as_it_loses_its_quorum_is_listed():
    fleet, api, allocation_id = move_out_of_silent_cell()

    result = api.try_call("ListAllocations", timeout_s=3)
    check_promise(result.ok, f"the list got {result}")
    assert [(entry.id, entry.epoch) for entry in api.list_allocations()] == [(allocation_id, 1)]

    fleet.resume("s2", "s3")
    wait_until(lambda: api.get_state(allocation_id) == "SERVING")
    assert api.get_allocation(allocation_id).epoch == 1


def test_allocation_that_leaves_a_cell_as_it_loses_its_quorum_gets_a_loss_notice():
    fleet, api, allocation_id = move_out_of_silent_cell()

    node = f"s{api.get_allocation(allocation_id).switch_id}"
    fleet.kill(node)
    fleet.start(node)

    is_lost = poll_until(lambda: api.get_allocation(allocation_id).epoch == 2, 4)
    check_promise(is_lost, "the loss was not declared")


def test_failed_move_between_cells_bills_the_allocation_once():
    fleet = start_fleet(6, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    start_time = time.monotonic()
    allocation = api.create_allocation(65536)
    destination_id = 4 if allocation.switch_id <= 3 else 1
    fleet.partition([f"s{allocation.switch_id}"], [f"s{destination_id}"])

    api.try_call("MoveAllocation", allocation_id=allocation.id, switch_id=destination_id)

    word_hours = fleet.connect_api().call("GetTenant", name="acme").usage.word_hours
    expected = 65536 * (time.monotonic() - start_time) / 3600
    check_promise(word_hours <= expected * 1.02, f"billed {word_hours}, expected {expected}")


def test_allocation_does_not_expire_while_its_growth_is_queued():
    api = start_fleet(1).connect_api()
    filler = api.create_allocation(40000, 20)
    allocation = api.create_allocation(128, 20, ttl_s=3)
    resize = api.start_call(
        "ResizeAllocation", allocation_id=allocation.id, row_counts=[40000], queue_timeout_ms=20000
    )
    time.sleep(7)

    api.call("DeleteAllocation", allocation_id=filler.id)

    result = resize.wait_for_result()
    check_promise(result.ok, f"the growth got {result}")
