"""An allocator that reaches no switch does not keep or regain a cell."""

import time

from harness import check_promise, make_spec, poll_until, start_fleet, wait_until


def get_leader(api):
    status = api.try_call("GetFleetStatus")
    return f"a{status.value.cells[0].leader_id}" if status.ok else "a0"


def test_isolated_allocator_does_not_get_its_cell_back():
    fleet = start_fleet(6, 2)
    isolated = fleet.wait_for_distinct_leaders()[0]
    api = fleet.connect_api(next(node for node in fleet.allocators if node != isolated))
    fleet.partition([isolated], list(fleet.switches))
    time.sleep(5)
    has_other_leader = poll_until(lambda: get_leader(api) not in (isolated, "a0"), 10)
    check_promise(has_other_leader, f"{isolated} still leads cell 0")
    check_promise(not poll_until(lambda: get_leader(api) == isolated, 4), f"{isolated} leads again")
    assert api.try_call("CreateAllocation", spec=make_spec(racks={"allowed_racks": [0]})).ok
    fleet.heal_partitions()
    wait_until(lambda: get_leader(api) == isolated)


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
