"""Changes that need no answer of a switch end while that switch is silent."""

import time

from harness import check_promise, known_bug, start_fleet, wait_until


@known_bug("B135")
def test_deletion_is_answered_while_its_switch_cannot_be_fenced():
    fleet = start_fleet(12)
    api = fleet.connect_api()
    allocations = [api.create_allocation(rack=rack) for rack in range(6)]
    # The witness sets settle.
    time.sleep(2)
    # Some of these switches die together with most of their witnesses.
    fleet.kill(*(f"s{allocation.switch_id}" for allocation in allocations))
    wait_until(lambda: all(allocation.epoch > 1 for allocation in api.list_allocations()))
    calls = [
        api.start_call("DeleteAllocation", timeout_s=8, allocation_id=allocation.id)
        for allocation in allocations
    ]
    codes = {call.wait_for_result().code for call in calls}
    check_promise(codes == {"OK"}, f"the deletions got {codes}")


@known_bug("B158")
def test_metadata_update_does_not_wait_for_a_resize_in_a_silent_cell():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    allocation = api.create_allocation()
    fleet.pause(*fleet.switches)
    shrink = api.start_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[64])
    wait_until(lambda: shrink.is_done() or api.get_state(allocation.id) == "RESIZING")
    update = api.try_call(
        "UpdateAllocation", timeout_s=5, allocation_id=allocation.id, metadata=b"pool"
    )
    check_promise(update.ok, f"the update got {update}")
