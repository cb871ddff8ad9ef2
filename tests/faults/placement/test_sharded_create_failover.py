"""The shards that an interrupted create leaves behind cause no refusal of its repeat."""

import pytest
from harness import (
    STAGE_COUNT,
    STAGE_WORDS,
    add_filter_rules,
    check_promise,
    make_spec,
    poll_until,
    run_in_background,
    start_fleet,
)
from harness.store import ETCD_PEER_PORT
from placement_setup import slow_down_switch

# The records of this many whole switches need two transactions.
SWITCH_COUNT = 64


@pytest.mark.own_cores
def test_sharded_create_is_granted_if_the_leader_crashes_between_its_transactions():
    fleet = start_fleet(SWITCH_COUNT, rack_count=16)
    leader = fleet.wait_for_leader()
    followers = [node for node in fleet.allocators if node != leader]
    api = fleet.connect_api(followers[0])
    watch = fleet.connect_api(leader).open_watch()
    next(watch)
    # A transaction has at most 768 KiB, so etcd replicates the first but not the second.
    for node in followers:
        # A follower connects from 127.0.0.1, so only the tracked connection has its IP.
        match = f"ip saddr {fleet.get_ip(leader)} ct reply ip daddr {fleet.get_ip(node)}"
        add_filter_rules(f"{match} tcp sport {ETCD_PEER_PORT} quota over 1000 kbytes drop")

    spec = make_spec(STAGE_WORDS, STAGE_COUNT, shard_count=SWITCH_COUNT)
    call = api.start_call("CreateAllocation", spec=spec)
    # The first transaction has committed once the watch shows a shard.
    first_update = run_in_background(next, (update for update in watch if update.allocations))
    poll_until(first_update.done, 5, interval_s=0.01)
    fleet.kill(leader)
    # These switches have shards of the first transaction, and delay their deletion out of phase.
    slowdowns = [
        run_in_background(
            slow_down_switch, fleet, f"s{28 + index}", pause_s=0.15 + index / 100, duration_s=3
        )
        for index in range(8)
    ]
    for slowdown in slowdowns:
        slowdown.result()

    result = call.wait_for_result()
    check_promise(result.code != "RESOURCE_EXHAUSTED", f"the fleet is empty, but got {result}")
