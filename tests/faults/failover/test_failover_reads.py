"""Reads after a failover show every acknowledged change as complete."""

from harness import check_promise, start_fleet, wait_until


def test_read_after_a_failover_shows_an_acknowledged_resize_as_complete():
    fleet = start_fleet()
    leader = fleet.wait_for_leader()
    followers = [node for node in fleet.allocators if node != leader]
    api, follower_api = fleet.connect_api(leader), fleet.connect_api(followers[0])
    allocation_id = api.create_allocation(rack=0).id
    fleet.pause("s1")
    resize = api.start_call(
        "ResizeAllocation", allocation_id=allocation_id, row_counts=[256], timeout_s=5
    )
    wait_until(lambda: api.get_state(allocation_id) != "SERVING", interval_s=0.005)

    # The leader hears of the completion, but can no longer store it. Its successor never hears.
    fleet.partition([leader, "s1"], followers)
    fleet.resume("s1")
    is_acknowledged = resize.wait_for_result().ok
    fleet.kill(leader)

    wait_until(lambda: follower_api.try_call("GetAllocation", allocation_id=allocation_id).ok)
    state = follower_api.get_state(allocation_id)
    check_promise(not is_acknowledged or state != "RESIZING", f"the state is {state}")
