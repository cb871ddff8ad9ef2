"""A switch ID belongs to one cell."""

import subprocess

import pytest
from harness import check_promise, make_request_id, poll_until, start_fleet, wait_until
from harness.control_api import PROTO_DIRECTORY
from harness.store import list_halt_reasons, restart_allocators_in_turn, run_etcdctl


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


def store_claim(fleet, spec, request_id):
    time_ms = int(request_id.replace("-", "")[:12], 16)
    fields = " ".join(f"{name}: {value!r}" for name, value in spec.items())
    text = f"version: 1 claims {{ spec {{ {fields} }} request_id: '{request_id}' "
    text += f"request_time_ms: {time_ms} }}"
    command = ["protoc", "--encode=capsule.proto.SwitchClaims", "capsule/store.proto"]
    claims = subprocess.check_output(command, input=text.encode(), cwd=PROTO_DIRECTORY)
    assert run_etcdctl(fleet, "a1", "put", "/capsule-switch-claims", input=claims)


def test_addition_cancels_that_of_an_allocator_that_crashed_after_its_claim():
    fleet = start_fleet(4, cell_count=2)
    api = fleet.connect_api()
    request_id = make_request_id()
    spec = {"id": 9, "data_address": "127.77.3.1:7410", "node_address": "127.77.3.1:7411"}
    store_claim(fleet, spec, request_id)

    assert start_addition(api, 9, 1, 2).wait_for_result().ok
    fleet.run_cli("switch", "remove", 9, "--force")

    late_copy = api.try_call("ChangeSwitch", action="ACTION_ADD", spec=spec, request_id=request_id)
    check_promise(late_copy.code == "ABORTED", f"the late copy returned {late_copy}")


def test_new_cell_takes_no_switch_of_another_cell():
    fleet = start_fleet(6)
    fleet.switches["s6"]["cell"] = 1
    fleet.write_fleet_file()
    fleet.terminate("a3")
    fleet.start("a3")
    has_exited = poll_until(lambda: fleet.processes["a3"].poll() is not None, 30)
    check_promise(has_exited, "the allocator has accepted the fleet file")
    assert "switch 6 of cell 0 has that ID or address" in fleet.read_log("a3")
    del fleet.processes["a3"]

    fleet.run_cli("switch", "drain", 6)
    fleet.run_cli("switch", "remove", 6)
    fleet.start("a3")
    restart_allocators_in_turn(fleet, "a1", "a2")
    wait_until(lambda: list_halt_reasons(fleet) == ["", ""], 60)
    fleet.wait_until_ready()
    assert list_switch_ids(fleet) == [1, 2, 3, 4, 5, 6]


def test_new_cell_takes_no_switch_that_another_cell_is_adding():
    fleet = start_fleet(4, cell_count=2)
    spec = {"id": 5, "data_address": "127.77.2.5:7410", "node_address": "127.77.2.5:7411"}
    store_claim(fleet, spec, make_request_id())
    fleet.switches["s5"] = {"rack": 4, "cell": 2}
    fleet.write_fleet_file()
    fleet.terminate("a3")
    fleet.start("a3")
    has_exited = poll_until(lambda: fleet.processes["a3"].poll() is not None, 30)
    check_promise(has_exited, "the new cell registers the switch too")
    assert "is being added" in fleet.read_log("a3")
