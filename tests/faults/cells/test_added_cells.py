"""Cells are appended to the fleet file, and the allocators restart one at a time."""

import pytest
from harness import check_promise, poll_until, start_fleet, wait_until
from harness.store import is_ready

import capsule


def append_cells(fleet, cell_count):
    """Returns their switches. `fleet` has three."""
    switches = {f"s{i + 4}": {"rack": i + 3, "cell": 1 + i // 2} for i in range(2 * cell_count)}
    fleet.switches |= switches
    fleet.write_fleet_file()
    return list(switches)


@pytest.mark.parametrize("cell_count", [1, 2])
def test_added_cells_whose_switches_are_off_stop_no_tenant(cell_count):
    fleet = start_fleet(3)
    profile = fleet.create_tenant("acme")
    allocation = fleet.connect_client(profile).create_allocation([capsule.Table(8)])
    new_switches = append_cells(fleet, cell_count)
    for node in fleet.allocators:
        fleet.terminate(node)
        fleet.start(node)
        check_promise(
            poll_until(lambda node=node: is_ready(fleet, node), 30), f"{node} is not ready"
        )

    result = fleet.connect_api(profile=profile).try_call("ListAllocations", timeout_s=10)
    check_promise(result.ok, f"the list got {result}")
    fleet.run_cli("tenant", "update", "acme", "--max-rate", 1000)
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.notice and allocation.notice.kind == "lost", 10)
    fleet.start(*new_switches)
    wait_until(lambda: "error" not in fleet.try_cli("alloc", "create", "--rack", 3))
