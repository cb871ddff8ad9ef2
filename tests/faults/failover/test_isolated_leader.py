"""An allocator that reaches no switch does not keep or regain a cell."""

import time

import pytest
from harness import add_filter_rules, check_promise, make_spec, poll_until, start_fleet, wait_until


def get_leader(api):
    status = api.try_call("GetFleetStatus")
    return f"a{status.value.cells[0].leader_id}" if status.ok else "a0"


def test_isolated_allocator_does_not_get_the_leadership_back():
    fleet = start_fleet(6, 2)
    isolated = fleet.wait_for_leader()
    api = fleet.connect_api(next(node for node in fleet.allocators if node != isolated))
    fleet.partition([isolated], list(fleet.switches))
    time.sleep(5)
    has_other_leader = poll_until(lambda: get_leader(api) not in (isolated, "a0"), 10)
    check_promise(has_other_leader, f"{isolated} still leads")
    check_promise(not poll_until(lambda: get_leader(api) == isolated, 4), f"{isolated} leads again")
    assert api.try_call("CreateAllocation", spec=make_spec(racks={"allowed_racks": [0]})).ok


def test_leader_that_has_already_stepped_down_once_gives_way():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    # With four faults, one of the three allocators is isolated for the second time.
    for _ in range(4):
        fleet.wait_until_ready()
        isolated = fleet.wait_for_leader()
        fleet.partition([isolated], list(fleet.switches))
        has_other_leader = poll_until(lambda node=isolated: get_leader(api) not in (node, "a0"), 10)
        check_promise(has_other_leader, f"{isolated} still leads")
        fleet.heal_partitions()


def test_leader_that_stops_hearing_the_switches_gives_way_before_it_times_out():
    fleet = start_fleet()
    isolated = fleet.wait_for_leader()
    api = fleet.connect_api(next(node for node in fleet.allocators if node != isolated))
    fleet.partition(list(fleet.switches), [isolated], is_one_way=True)
    wait_until(lambda: get_leader(api) not in (isolated, "a0"))
    has_timed_out = "most of its switches are silent" in fleet.read_log(isolated)
    check_promise(not has_timed_out, f"{isolated} kept the cell for 1.4 s")


@pytest.mark.own_cores
@pytest.mark.parametrize("is_killed", [False, True])
def test_successor_that_cannot_command_a_switch_changes_its_allocations(is_killed):
    fleet = start_fleet()
    leader = fleet.wait_for_leader()
    followers = [node for node in fleet.allocators if node != leader]
    api = fleet.connect_api(followers[0])
    allocation = api.create_allocation(rack=0)
    # Either follower may become the successor.
    for node in followers:
        add_filter_rules(
            f"ip saddr {fleet.get_ip(node)} ip daddr {fleet.get_ip('s1')} ip protocol tcp drop"
        )

    (fleet.kill if is_killed else fleet.terminate)(leader)
    wait_until(lambda: get_leader(api) in followers)
    fleet.start(leader)
    wait_until(lambda: "the store is ready" in fleet.read_log_since_start(leader))

    resize = api.try_call(
        "ResizeAllocation", timeout_s=4, allocation_id=allocation.id, row_counts=[32]
    )
    check_promise(resize.ok, f"the resize got {resize}")
    check_promise(get_leader(api) != leader, "the resize needed another election")
