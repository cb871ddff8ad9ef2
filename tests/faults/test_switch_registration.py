"""Switches that the operator drains, removes, and adds to another cell."""

import time

from harness import INCREMENT, check_promise, make_spec, poll_until, start_fleet, wait_until
from harness.store import list_halt_reasons, restart_allocators_in_turn

import capsule

CAPSULE_COUNT = 1000


def send_capsules(allocation):
    replies = capsule.Channel().call_many(allocation, INCREMENT, [()] * CAPSULE_COUNT)
    assert all(reply.ok for reply in replies)


def get_capsule_count(fleet):
    return fleet.run_cli("tenant", "show", "acme")["usage"]["capsule_count"]


def move_switch_to_cell(fleet, switch_id, cell):
    node = f"s{switch_id}"
    fleet.run_cli("switch", "drain", switch_id)
    fleet.run_cli("switch", "remove", switch_id)
    fleet.switches[node]["cell"] = cell
    fleet.write_fleet_file()
    fleet.run_cli("switch", "add", switch_id, "--fleet", fleet.fleet_path, "--no-fill")


def test_running_switch_changes_cells():
    fleet = start_fleet(6, 2)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    for cell in (1, 0):
        # The switch gets far ahead of its next cell.
        for _ in range(30 if cell == 1 else 90):
            client.delete_allocation(
                client.create_allocation([capsule.Table(8)], allowed_racks=[2])
            )
        allocation = client.create_allocation([capsule.Table(8)], allowed_racks=[2])
        send_capsules(allocation)
        client.delete_allocation(allocation)
        move_switch_to_cell(fleet, 3, cell)

        def is_switch_up():
            switches = fleet.run_cli("switch", "list")["switches"]
            return all(switch["state"] == "up" for switch in switches)

        wait_until(lambda: any(list_halt_reasons(fleet)) or is_switch_up())
        check_promise(not any(list_halt_reasons(fleet)), f"cell {cell} has halted")
    send_capsules(client.create_allocation([capsule.Table(8)], allowed_racks=[2]))
    wait_until(lambda: get_capsule_count(fleet) >= 3 * CAPSULE_COUNT)
    assert get_capsule_count(fleet) == 3 * CAPSULE_COUNT
    fleet.run_cli("verify")


def test_switch_that_was_fenced_with_an_allocation_changes_cells():
    fleet = start_fleet(6, 2)
    api = fleet.connect_api()
    allocation_id = api.create_allocation(rack=2).id
    fleet.partition(["s3"])
    wait_until(lambda: api.get_state(allocation_id) == "LOST")
    # The answer follows the fencing.
    api.call("DeleteAllocation", allocation_id=allocation_id)
    move_switch_to_cell(fleet, 3, 1)
    # Each allocator's queue of messages for the switch ends with its process.
    restart_allocators_in_turn(fleet)

    fleet.heal_partitions()

    spec = make_spec(racks={"allowed_racks": [2]})
    is_created = poll_until(lambda: api.try_call("CreateAllocation", spec=spec).ok, 15)
    check_promise(is_created, "the switch has not joined its new cell")
    fleet.run_cli("verify")


def test_drained_switch_has_reported_all_usage():
    fleet = start_fleet(3)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    allocation = client.create_allocation([capsule.Table(8)], name="counter")
    round_count = 4
    for _ in range(round_count):
        switch_id = fleet.run_cli("alloc", "show", f"{allocation.id:016x}")["switch_id"]
        send_capsules(allocation)
        fleet.run_cli("switch", "drain", switch_id)
        fleet.terminate(f"s{switch_id}")
        fleet.start(f"s{switch_id}")
        fleet.run_cli("switch", "add", switch_id, "--no-fill")
        fleet.wait_until_ready()
    is_exact = poll_until(lambda: get_capsule_count(fleet) == round_count * CAPSULE_COUNT, 20)
    check_promise(is_exact, f"the total is {get_capsule_count(fleet)}")


def test_switch_that_was_added_to_another_cell_is_no_endpoint():
    fleet = start_fleet(4, 2)
    fleet.switches["s5"] = {"rack": 4, "cell": 1}
    fleet.write_fleet_file()
    fleet.start("s5")
    fleet.run_cli("switch", "add", 5, "--fleet", fleet.fleet_path)
    for port in (7410, 7411):
        endpoint = f"{fleet.get_ip('s5')}:{port}"
        output = fleet.try_cli("alloc", "create", "--rack", 0, "--endpoint", endpoint)
        check_promise("error" in output, f"{endpoint} was accepted")
    fleet.run_cli("alloc", "create", "--rack", 0, "--endpoint", f"{fleet.get_ip('s5')}:9000")


def test_running_switches_that_were_removed_cause_no_election():
    fleet = start_fleet(4, cell_count=2)
    for switch_id in (3, 4):
        fleet.run_cli("switch", "drain", switch_id)
        fleet.run_cli("switch", "remove", switch_id)
    # Each cell returns to its preferred replica.
    time.sleep(5)

    def get_term():
        return wait_until(
            lambda: [cell["term"] for cell in fleet.list_cells() if cell["term"]][1:]
        )[0]

    first_term = get_term()
    time.sleep(15)
    election_count = get_term() - first_term
    check_promise(election_count <= 2, f"the cell had {election_count} elections")
