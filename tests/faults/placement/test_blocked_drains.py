"""A drain ends if a destination has room, and otherwise names what blocks it."""

from harness import STAGE_WORDS, check_promise, poll_until, start_fleet, wait_until
from placement_setup import create_allocation, get_switch_status, resize_allocation


def start_drain(api, switch_id):
    api.call("ChangeSwitch", action="ACTION_DRAIN", spec={"id": switch_id})


def test_drain_to_an_empty_switch_ends():
    fleet = start_fleet(2, allocator_count=1)
    api = fleet.connect_api()
    fleet.run_cli("switch", "drain", 2)
    # The allocation with the lower ID grows last, into the stages that the other one leaves.
    narrow, wide = (create_allocation(api, 128, array_count) for array_count in (1, 12))
    resize_allocation(api, wide, STAGE_WORDS)
    resize_allocation(api, narrow, 2 * STAGE_WORDS)
    fleet.run_cli("switch", "add", 2, "--no-fill")

    start_drain(api, 1)

    is_drained = poll_until(lambda: get_switch_status(api, 1).allocation_count == 0, 6, 0.2)
    check_promise(
        is_drained, f"the drain stalled: {get_switch_status(api, 1).drain_blocked_reason}"
    )


def test_drain_that_shards_block_names_them():
    api = start_fleet(3, allocator_count=1).connect_api()
    create_allocation(api, 128, shard_count=3)

    start_drain(api, 1)

    reason = wait_until(lambda: get_switch_status(api, 1).drain_blocked_reason, 60)
    check_promise("shard" in reason, f"each other switch has a shard, but the reason is: {reason}")
