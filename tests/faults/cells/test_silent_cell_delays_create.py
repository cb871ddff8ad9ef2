"""A move whose copy is blocked must not delay a create that a third cell can grant."""

import time

from harness import check_promise, make_request_id, make_spec, start_fleet, wait_until


def test_create_is_not_delayed_by_a_blocked_move_to_another_cell():
    fleet = start_fleet(3, cell_count=3)
    api = fleet.connect_api()
    moving = api.create_allocation(40_000, 20)
    assert moving.switch_id == 1
    fleet.partition(["s3"], ["s1"])
    move = api.start_call("MoveAllocation", allocation_id=moving.id, switch_id=3)
    time.sleep(0.15)

    start_time = time.monotonic()
    result = api.try_call("CreateAllocation", spec=make_spec(40_000, 20))
    duration_s = time.monotonic() - start_time

    assert result.ok
    move.wait_for_result()
    check_promise(duration_s < 1, f"the create took {duration_s:.2f} s")


def test_repeat_of_a_create_that_waited_for_a_move_gets_its_result():
    fleet = start_fleet(2, cell_count=2, allocator_count=1)
    api = fleet.connect_api()
    moving = api.create_allocation(40_000, 20)
    # Each result of this allocation takes 5 KiB.
    large_id = api.create_allocation(racks={"allowed_racks": [0] + [2**32 - 1] * 1000}).id
    fleet.partition(["s2"], ["s1"])
    move = api.start_call("MoveAllocation", allocation_id=moving.id, switch_id=2)
    wait_until(lambda: api.get_allocation(moving.id).move_destination_switch_id)
    fields = {"spec": make_spec(40_000, 20), "request_id": make_request_id()}
    call = api.start_call("CreateAllocation", **fields)
    # These end the page that has the create's first refusal.
    for _ in range(8):
        time.sleep(0.5)
        api.call("MoveAllocation", allocation_id=large_id, switch_id=1)
    fleet.heal_partitions()
    allocation_id = call.wait_for_result().get_value().allocation.id
    repeat_time = time.monotonic() + 10
    move.wait_for_result()
    for _ in range(20):
        calls = [
            api.start_call("MoveAllocation", allocation_id=large_id, switch_id=1) for _ in range(50)
        ]
        assert all(call.wait_for_result().ok for call in calls)
    time.sleep(max(0, repeat_time - time.monotonic()))

    result = api.try_call("CreateAllocation", **fields)

    check_promise(result.ok, f"10 s after its result, the create got {result}")
    assert result.value.allocation.id == allocation_id
