"""Tenants are served after the operator has changed the switches of the fleet."""

import threading

from harness import INCREMENT, check_promise, poll_until, run_in_background, start_fleet
from harness.network import add_nft_rules

import capsule


def test_no_allocation_moves_to_a_switch_that_left_its_registered_data_address():
    fleet = start_fleet(4)
    fleet.run_cli("switch", "drain", 4)
    fleet.terminate("s4")
    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    fleet.write_fleet_file()
    fleet.start("s4")
    fleet.wait_until_ready()
    allocation_id = fleet.run_cli("alloc", "create", "counts")["id"]
    fleet.try_cli("switch", "add", 4)
    fleet.try_cli("alloc", "move", allocation_id, "--switch", 4)

    allocation = fleet.connect_client().open_allocation(int(allocation_id, 16))

    try:
        capsule.Channel().call(allocation, INCREMENT)
    except capsule.CapsuleError as error:
        check_promise(False, f"the allocation does not answer: {error}")


def has_address_alarm(fleet):
    alarms = fleet.try_cli("status")["health"]["alarms"]
    return any(alarm["kind"] == "switch_address_changed" for alarm in alarms)


def test_switch_that_returns_to_a_replaced_data_address_is_a_fault():
    fleet = start_fleet(4)
    fleet.run_cli("switch", "remove", 4)
    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    fleet.write_fleet_file()
    fleet.run_cli("switch", "add", 4, "--fleet", fleet.fleet_path)
    fleet.wait_until_ready()
    assert poll_until(lambda: has_address_alarm(fleet), 15)
    fleet.terminate("s4")
    fleet.start("s4")
    assert poll_until(lambda: not has_address_alarm(fleet), 15)

    fleet.terminate("s4")
    del fleet.switches["s4"]["data_host"]
    fleet.write_fleet_file()
    fleet.start("s4")

    check_promise(poll_until(lambda: has_address_alarm(fleet), 15), "no alarm")


def test_switch_with_a_new_data_address_is_a_fault_until_it_is_registered_again():
    fleet = start_fleet(4)
    api = fleet.connect_api()
    allocation_id = api.create_allocation(rack=3).id
    fleet.terminate("s4")
    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    fleet.write_fleet_file()
    fleet.start("s4")

    check_promise(poll_until(lambda: has_address_alarm(fleet), 15), "no alarm")
    assert "127.77.3.4" in str(fleet.try_cli("switch", "add", 4)["error"])
    assert api.get_state(allocation_id) == "LOST"

    fleet.run_cli("switch", "remove", 4)
    fleet.run_cli("switch", "add", 4, "--fleet", fleet.fleet_path)
    assert poll_until(lambda: api.get_state(allocation_id) == "SERVING", 15)
    assert poll_until(lambda: not has_address_alarm(fleet), 15)
    capsule.Channel().call(fleet.connect_client().open_allocation(allocation_id), INCREMENT)


def test_switch_that_first_starts_with_another_data_address_is_a_fault():
    fleet = start_fleet(4)
    fleet.run_cli("switch", "remove", 4)
    fleet.terminate("s4")
    fleet.run_cli("switch", "add", 4, "--fleet", fleet.fleet_path)

    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    fleet.write_fleet_file()
    fleet.start("s4")

    check_promise(poll_until(lambda: has_address_alarm(fleet), 10), "no alarm")


def test_switch_that_is_registered_behind_a_nat_serves_after_a_restart():
    fleet = start_fleet(4)
    rule = f"ip daddr 127.77.3.4 dnat to {fleet.get_ip('s4')}"
    add_nft_rules("nat", "type nat hook output priority -100", [rule])
    fleet.run_cli("switch", "remove", 4)
    fleet.terminate("s4")
    fleet.switches["s4"]["public_data_address"] = "127.77.3.4:7410"
    fleet.write_fleet_file()
    fleet.start("s4")
    fleet.run_cli("switch", "add", 4, "--fleet", fleet.fleet_path)
    fleet.wait_until_ready()
    api = fleet.connect_api()
    allocation_id = api.create_allocation(rack=3).id

    fleet.terminate("s4")
    fleet.start("s4")

    assert poll_until(lambda: api.get_allocation(allocation_id).epoch == 2, 15)
    check_promise(poll_until(lambda: api.get_state(allocation_id) == "SERVING", 15), "no switch")
    capsule.Channel().call(fleet.connect_client().open_allocation(allocation_id), INCREMENT)


def test_fill_moves_allocations_that_are_always_busy():
    fleet = start_fleet(2)
    fleet.run_cli("switch", "drain", 2)
    api = fleet.connect_api()
    allocation_ids = [api.create_allocation().id for _ in range(4)]
    stop_event = threading.Event()

    def run_updates(allocation_id):
        calls = []
        while not stop_event.is_set():
            endpoints = {"addresses": ["127.0.0.1:9000"]}
            calls.append(
                api.start_call("UpdateAllocation", allocation_id=allocation_id, endpoints=endpoints)
            )
            if len(calls) == 100:
                assert calls.pop(0).wait_for_result().ok

    updaters = [run_in_background(run_updates, allocation_id) for allocation_id in allocation_ids]
    fleet.run_cli("switch", "add", 2)

    is_filled = poll_until(lambda: sum(a.switch_id == 2 for a in api.list_allocations()) == 2, 20)
    stop_event.set()
    for updater in updaters:
        updater.result()
    check_promise(is_filled, "switch 2 has not got half of the allocations")
