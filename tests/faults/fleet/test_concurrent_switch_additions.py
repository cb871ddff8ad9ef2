"""A switch ID belongs to one cell."""

import pytest
from harness import check_promise, start_fleet, wait_until
from harness.store import restart_allocators_in_turn


def start_addition(api, switch_id, cell, host_number):
    ip = f"127.77.3.{host_number}"
    spec = {"id": switch_id, "cell": cell, "rack": 10 + cell}
    spec |= {"data_address": f"{ip}:7410", "node_address": f"{ip}:7411"}
    return api.start_call("ChangeSwitch", action="ACTION_ADD", spec=spec, timeout_s=30)


def list_switch_ids(fleet):
    return sorted(switch["id"] for switch in fleet.run_cli("switch", "list")["switches"])


@pytest.mark.parametrize("replicas", [("a1", "a1"), ("a1", "a2")], ids=["one", "two"])
@pytest.mark.parametrize("shares_id", [True, False], ids=["id", "address"])
def test_concurrent_additions_register_a_switch_id_in_one_cell(replicas, shares_id):
    fleet = start_fleet(4, cell_count=2)
    apis = [fleet.connect_api(replica) for replica in replicas]
    for api in apis:
        api.call("GetFleetStatus")
    calls = [
        start_addition(api, 9 if shares_id else 9 + cell, cell, 1 + cell if shares_id else 1)
        for cell, api in enumerate(apis)
    ]

    results = [call.wait_for_result() for call in calls]

    assert any(result.ok for result in results), results
    check_promise(not all(result.ok for result in results), "both cells registered the switch")
    assert len(list_switch_ids(fleet)) == 5


def test_concurrent_additions_of_different_switches_succeed():
    fleet = start_fleet(6, cell_count=2)
    apis = [fleet.connect_api(replica) for replica in fleet.allocators]
    calls = [start_addition(apis[number % 3], number, number % 2, number) for number in (7, 8, 9)]
    results = [call.wait_for_result() for call in calls]
    check_promise(all(result.ok for result in results), f"the additions returned {results}")


def test_new_cell_takes_no_switch_of_another_cell():
    fleet = start_fleet(6)
    fleet.switches["s6"]["cell"] = 1
    fleet.write_fleet_file()

    restart_allocators_in_turn(fleet)

    cells = wait_until(lambda: fleet.list_cells()[0]["switches"] and fleet.list_cells())
    switch_counts = [len(cell["switches"]) for cell in cells]
    check_promise(switch_counts == [6, 0], f"the cells have {switch_counts} switches")
    assert list_switch_ids(fleet) == [1, 2, 3, 4, 5, 6]
