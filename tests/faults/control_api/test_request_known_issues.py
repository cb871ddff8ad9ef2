"""Expected failures for the README's known issues of placement."""

import time

import pytest
from harness import check_promise, make_spec, poll_until, start_fleet, wait_until


def create_on_switches(api, placements):
    """`placements` has the row count and the switch ID of each allocation."""
    for row_count, switch_id in placements:
        allocation = api.create_allocation(row_count, 20)
        api.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)


def count_new_epochs(api):
    return sum(entry.epoch > 1 and entry.switch_id != 0 for entry in api.list_allocations())


@pytest.mark.parametrize("are_empty", [True, False])
def test_allocations_of_two_crashed_switches_return_on_two_other_switches(are_empty):
    fleet = start_fleet(4)
    api = fleet.connect_api()
    create_on_switches(api, [(27000, 1)] * 2 + [(20000, 2)] * 3)
    if not are_empty:
        create_on_switches(api, [(1000, 3), (1000, 4)])

    fleet.kill("s1", "s2")
    for switch_id in (1, 2):
        options = ["--fleet", fleet.fleet_path, "--id", switch_id, "--report-exit"]
        assert fleet.run_program("capsule-switch", *options).returncode == 0

    wait_until(lambda: count_new_epochs(api) >= 4)
    check_promise(poll_until(lambda: count_new_epochs(api) == 5, 10), "one stays lost")


def test_queued_create_takes_no_room_of_an_affinity_group_whose_switches_return_in_turn():
    fleet = start_fleet(6, rack_count=3)
    api = fleet.connect_api()
    for rack, row_count in [(1, 65536), (1, 35536), (2, 65536), (2, 65536)]:
        api.create_allocation(row_count, 20, rack=rack)
    group, first_rack = {"affinity_group": "group"}, {"allowed_racks": [0]}
    placements = [
        (4096, 1, group),
        (40000, 2, group),
        (60000, 1, first_rack),
        (10000, 2, first_rack),
    ]
    for row_count, switch_id, racks in placements:
        allocation = api.create_allocation(row_count, 20, racks=racks)
        api.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)
    api.start_call(
        "CreateAllocation", timeout_s=100, spec=make_spec(45000, 20), queue_timeout_ms=100_000
    )
    wait_until(lambda: api.count_queued_requests() == 1)

    fleet.kill("s1", "s2")
    wait_until(lambda: count_new_epochs(api) >= 1)
    fleet.start("s2")
    time.sleep(3)
    fleet.start("s1")
    fleet.wait_until_ready()

    check_promise(poll_until(lambda: count_new_epochs(api) == 4, 10), "a member stays lost")
