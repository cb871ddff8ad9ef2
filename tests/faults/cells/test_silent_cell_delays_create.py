"""A move whose copy is blocked must not delay a create that a third cell can grant."""

import time

from harness import check_promise, make_spec, start_fleet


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
