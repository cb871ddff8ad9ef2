"""Changes that need no answer of a switch end while that switch is silent."""

import time

from harness import add_filter_rules, check_promise, start_fleet, wait_until


def test_deletion_is_answered_after_a_third_of_the_switches_have_died():
    fleet = start_fleet(12)
    api = fleet.connect_api()
    allocations = [api.create_allocation(rack=rack) for rack in range(4)]
    # The grantor sets settle.
    time.sleep(2)
    fleet.kill(*(f"s{allocation.switch_id}" for allocation in allocations))
    wait_until(lambda: all(allocation.epoch > 1 for allocation in api.list_allocations()))
    calls = [
        api.start_call("DeleteAllocation", timeout_s=8, allocation_id=allocation.id)
        for allocation in allocations
    ]
    codes = {call.wait_for_result().code for call in calls}
    check_promise(codes == {"OK"}, f"the deletions got {codes}")


def test_metadata_update_does_not_wait_for_a_resize_in_a_silent_cell():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    fields = {"allocation_id": api.create_allocation().id}
    # Only the first outage ends in a failover, which also ends the wait.
    for row_count in (64, 32):
        # The switches answer probes until the shrink has begun, but get no commands.
        add_filter_rules(
            *(f"ip daddr {fleet.get_ip(name)} ip protocol tcp drop" for name in fleet.switches)
        )
        shrink = api.start_call("ResizeAllocation", row_counts=[row_count], **fields)
        wait_until(lambda: api.get_state(fields["allocation_id"]) == "RESIZING")
        fleet.pause(*fleet.switches)
        fleet.heal_partitions()
        update = api.try_call("UpdateAllocation", timeout_s=8, metadata=b"pool", **fields)
        fleet.resume(*fleet.switches)

        # No change can be acknowledged without the switches.
        check_promise(update.code == "FAILED_PRECONDITION", f"the update got {update}")
        assert shrink.wait_for_result().ok
        wait_until(lambda: api.try_call("MoveAllocation", **fields).ok)
        assert api.call("GetAllocation", **fields).spec.metadata == b""
