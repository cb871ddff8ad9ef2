"""A lost allocation serves again if the fleet has room for it."""

import time

from harness import (
    STAGE_COUNT,
    STAGE_WORDS,
    check_promise,
    make_spec,
    poll_until,
    start_fleet,
    wait_until,
)
from placement_setup import (
    create_allocation,
    create_allocations,
    create_elastic_allocation,
    create_on_switch,
    get_switch_status,
    resize_allocation,
)

PLACEMENT_TIMEOUT_S = 6


def wait_for_loss(api, allocation):
    def is_epoch_lost():
        state = api.get_state(allocation.id)
        return state == "LOST" or api.get_allocation(allocation.id).epoch > allocation.epoch

    wait_until(is_epoch_lost, 60)


def check_placement(api, allocation):
    is_serving = poll_until(
        lambda: api.get_state(allocation.id) == "SERVING", PLACEMENT_TIMEOUT_S, interval_s=0.2
    )
    check_promise(is_serving, "the allocation stays lost, although the fleet has room")


def test_lost_allocation_gets_a_neighbor_move_into_elastic_surplus():
    fleet = start_fleet(3, allocator_count=1)
    api = fleet.connect_api()
    # Switch 3 has 75%. The others have 30% each, and elastic surplus in the rest.
    large = create_on_switch(api, 3, 49_152)
    for switch_id in (1, 2):
        create_on_switch(api, switch_id, 19_712)
    for rack in (0, 1):
        create_elastic_allocation(api, rack, expected_row_count=40_000)

    fleet.kill("s3")
    wait_for_loss(api, large)

    check_placement(api, large)


def test_lost_allocation_gets_moves_of_over_64_small_neighbors():
    fleet = start_fleet(3, allocator_count=1)
    api = fleet.connect_api()
    large = create_on_switch(api, 3, STAGE_WORDS)
    # Each other switch gets about 90 allocations, and is 18% full.
    create_allocations(api, 180, make_spec(128, STAGE_COUNT))

    fleet.kill("s3")
    wait_for_loss(api, large)

    check_placement(api, large)


def test_lost_shard_serves_once_every_switch_has_returned():
    fleet = start_fleet(5, allocator_count=1)
    api = fleet.connect_api()
    for rack in (2, 3, 4):
        create_allocation(api, STAGE_WORDS, rack=rack)
    first_id = create_allocation(api, 6400, shard_count=2).id
    large, small = (api.get_allocation(first_id + index) for index in range(2))
    # The shards have 60% and 10% of their switches, and their neighbors 30% and 88%.
    resize_allocation(api, large, 39_000)
    neighbors = [
        create_allocation(api, row_count, rack=shard.rack)
        for shard, row_count in [(large, 19_200), (small, 57_600)]
    ]

    fleet.kill(f"s{large.switch_id}", f"s{small.switch_id}")
    for allocation in (large, small, *neighbors):
        wait_for_loss(api, allocation)
    for neighbor in neighbors:
        fleet.start(f"s{neighbor.switch_id}")
        poll_until(lambda n=neighbor: api.get_state(n.id) == "SERVING", PLACEMENT_TIMEOUT_S)
    fleet.wait_until_ready()

    for allocation in (large, small, *neighbors):
        check_placement(api, allocation)


def test_freed_memory_goes_to_lost_allocations_before_queued_creates():
    region_count, row_count = 5, 1024
    fleet = start_fleet(3, allocator_count=1)
    api = fleet.connect_api()
    # Switches 1 and 2 are full, and the 600 small allocations may use only switch 3.
    create_allocation(api, STAGE_WORDS, rack=1)
    create_allocation(api, STAGE_WORDS - region_count * row_count, rack=0)
    regions = [create_allocation(api, row_count, rack=0) for _ in range(region_count)]
    create_allocations(api, 600, make_spec(1, racks={"allowed_racks": [2]}))
    lost_allocations = [create_allocation(api, row_count) for _ in regions]
    fleet.kill("s3")
    for allocation in lost_allocations:
        wait_for_loss(api, allocation)
    spec = make_spec(row_count, STAGE_COUNT)
    calls = [
        api.start_call("CreateAllocation", spec=spec, queue_timeout_ms=120_000, timeout_s=150)
        for _ in regions
    ]
    wait_until(lambda: api.count_queued_requests() == region_count, 60)

    for region in regions:
        api.call("DeleteAllocation", allocation_id=region.id)
        time.sleep(0.3)

    results = [call.wait_for_result() for call in calls if call.is_done()]
    check_promise(not any(result.ok for result in results), f"queued creates got {results}")
    for allocation in lost_allocations:
        check_placement(api, allocation)


def test_switch_that_keeps_crashing_gets_no_new_allocations():
    fleet = start_fleet(3, allocator_count=1)
    api = fleet.connect_api()
    for rack in (0, 1):
        create_allocation(api, 6400, rack=rack)

    for _ in range(4):
        incarnation = get_switch_status(api, 3).incarnation
        fleet.kill("s3")
        fleet.start("s3")
        wait_until(lambda old=incarnation: get_switch_status(api, 3).incarnation != old, 60)
        fleet.wait_until_ready()

    switch_ids = [create_allocation(api, 1280).switch_id for _ in range(10)]
    check_promise(3 not in switch_ids, f"after 4 crashes of switch 3, creates went to {switch_ids}")
