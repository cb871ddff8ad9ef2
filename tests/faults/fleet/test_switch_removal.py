"""Removing switches and racks, and adding them again."""

import random
import threading
import time

import pytest
from harness import Fleet, check_promise, run_in_background, start_fleet, try_call, wait_until
from harness.store import restore_backup, save_backup

import capsule


@pytest.mark.parametrize("pauses_quorum", [False, True])
def test_move_reaches_a_switch_that_has_changed_cells(pauses_quorum):
    fleet = start_fleet(6, cell_count=2)
    profile = fleet.restrict_profile(["a1"])
    fleet.run_cli("switch", "drain", 3, profile=profile)
    fleet.run_cli("switch", "remove", 3, profile=profile)
    fleet.terminate("s3")
    fleet.switches["s3"]["cell"] = 1
    fleet.write_fleet_file()
    fleet.start("s3")
    fleet.run_cli("switch", "add", 3, "--fleet", fleet.fleet_path, profile=profile)
    fleet.wait_until_ready()

    for replica in fleet.allocators:
        api = fleet.connect_api(replica)
        allocation = api.create_allocation()
        api.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
        if pauses_quorum:
            # Longer than the timeout of a status request.
            others = [node for node in fleet.allocators if node != replica]
            fleet.pause(*others)
            threading.Timer(0.9, fleet.resume, others).start()
        result = api.try_call("MoveAllocation", allocation_id=allocation.id, switch_id=3)
        check_promise(result.code != "NOT_FOUND", f"the move through {replica} got {result}")
        assert result.get_value().allocation.switch_id == 3


def create_and_delete(client, rack, stop_event):
    while not stop_event.wait(0.01):
        allocation, _ = try_call(client.create_allocation, [capsule.Table(1)], allowed_racks=[rack])
        time.sleep(0.01)
        if allocation:
            client.delete_allocation(allocation)


def test_refused_rack_removal_removes_no_switch():
    fleet = start_fleet(8, rack_count=2)
    client = fleet.connect_client()
    for _ in range(15):
        stop_event = threading.Event()
        tenant = run_in_background(create_and_delete, client, 1, stop_event)
        time.sleep(random.uniform(0.1, 0.15))
        output = fleet.try_cli("rack", "remove", 1)
        stop_event.set()
        tenant.result()

        switch_count = len(fleet.run_cli("switch", "list")["switches"])
        expected_count = 8 if "error" in output else 4
        check_promise(switch_count == expected_count, f"{switch_count} switches after {output}")
        fleet.run_cli("rack", "add", 1, "--fleet", fleet.fleet_path, "--no-fill")
        fleet.wait_until_ready()


def test_refused_rack_removal_leaves_no_switch_draining():
    fleet = Fleet(13)
    fleet.switches["s2"]["rack"] = 0
    fleet.start_all()
    save_backup(fleet)
    # A recovery fences a switch only by its confirmation.
    fleet.kill("s1")
    restore_backup(fleet)
    fleet.run_cli("recover", "--accept-lost-tenant-changes")
    wait_until(lambda: fleet.run_cli("switch", "list")["switches"][1]["state"] == "up")

    output = fleet.try_cli("rack", "remove", 0)

    assert "may still answer capsules" in output["error"]["message"], output
    switches = fleet.run_cli("switch", "list")["switches"]
    check_promise(not any(switch["draining"] for switch in switches), f"it left {switches}")
