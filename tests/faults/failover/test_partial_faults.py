"""Faults of one link, replica or cell that leave the rest of the fleet working."""

import contextlib
import time

import grpc
from harness import (
    INCREMENT,
    add_filter_rules,
    check_promise,
    known_bug,
    poll_until,
    start_fleet,
    wait_until,
)

import capsule


def list_faults(fleet):
    alarms = fleet.try_cli("status").get("health", {}).get("alarms", [])
    return [alarm["kind"] for alarm in alarms if alarm["is_fault"]]


def block_commands(fleet, allocators, switch):
    for allocator in allocators:
        addresses = f"ip saddr {fleet.get_ip(allocator)} ip daddr {fleet.get_ip(switch)}"
        add_filter_rules(f"{addresses} ip protocol tcp drop")


def test_switch_without_a_lease_is_a_fault():
    fleet = start_fleet()
    fleet.connect_api().create_allocation(rack=0)
    fleet.partition(["s1"], ["s2", "s3", "s4"])
    check_promise(poll_until(lambda: "switch_without_lease" in list_faults(fleet), 20), "no alarm")


def test_switch_that_gets_no_commands_is_a_fault_and_keeps_its_contents():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation = api.create_allocation(rack=0)
    block_commands(fleet, fleet.allocators, "s1")
    resize = api.start_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[1])
    check_promise(poll_until(lambda: "switch_silent" in list_faults(fleet), 15), "no alarm")
    fleet.heal_partitions()
    assert resize.wait_for_result().get_value().allocation.epoch == 1


def test_another_replica_commands_a_switch_that_the_leader_cannot():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation = api.create_allocation(rack=0)
    block_commands(fleet, [fleet.wait_for_leader()], "s1")
    result = api.try_call("ResizeAllocation", allocation_id=allocation.id, row_counts=[1])
    check_promise(result.ok and result.value.allocation.epoch == 1, f"the resize returned {result}")


def start_fleet_with_waiting_cell():
    """Also returns an allocation of the other cell."""
    fleet = start_fleet(6, 2)
    allocation = fleet.connect_api().create_allocation(rack=0)
    fleet.kill(*fleet.allocators, "s4", "s5", "s6")
    fleet.start(*fleet.allocators)
    return fleet, allocation


@known_bug("B146")
def test_list_while_another_cell_waits_after_a_cold_start():
    fleet, allocation = start_fleet_with_waiting_cell()
    api = fleet.connect_api()
    wait_until(lambda: api.try_call("GetAllocation", allocation_id=allocation.id).ok)
    check_promise(api.try_call("ListAllocations", timeout_s=3).ok, "the list fails")


def test_tenant_records_wait_for_every_cell_after_a_cold_start():
    fleet, allocation = start_fleet_with_waiting_cell()
    api = fleet.connect_api()
    wait_until(lambda: api.try_call("GetAllocation", allocation_id=allocation.id).ok)

    result = api.try_call("ListTenants", timeout_s=3)

    check_promise(not result.ok, "the tenant records are used while a cell waits")
    fleet.start("s4", "s5", "s6")
    wait_until(lambda: api.try_call("ListTenants").ok)


def test_watch_reports_other_cells_while_one_waits_after_a_cold_start():
    fleet, allocation = start_fleet_with_waiting_cell()
    api = fleet.connect_api()

    def read_first_list():
        with contextlib.suppress(grpc.RpcError):
            return [next(api.open_watch(timeout_s=5))]

    lists = poll_until(read_first_list, 40)
    check_promise(lists, "no watch starts")
    assert [record.id for record in lists[0].allocations] == [allocation.id]
    assert not lists[0].complete
    fleet.start("s4", "s5", "s6")
    wait_until(lambda: (lists := read_first_list()) and lists[0].complete)


def test_lost_allocation_of_short_lived_clients_does_not_expire():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation_id = api.create_allocation(rack=0, ttl_s=4).id
    fleet.kill("s1")

    def use_and_check_expiry():
        with fleet.connect_client() as client, contextlib.suppress(capsule.CapsuleError):
            allocation = client.open_allocation(allocation_id)
            capsule.Channel(timeout=0.1).call(allocation, INCREMENT)
        return not api.list_allocations()

    check_promise(not poll_until(use_and_check_expiry, 12), "an allocation in use has expired")


def test_leader_that_cannot_command_a_switch_does_not_get_its_cell_back():
    fleet = start_fleet(8, 2)
    leader = fleet.wait_for_distinct_leaders()[0]
    api = fleet.connect_api()
    allocation = api.create_allocation(rack=0)
    block_commands(fleet, [leader], "s1")
    api.call("ResizeAllocation", allocation_id=allocation.id, row_counts=[1])
    time.sleep(4)
    check_promise(fleet.wait_for_leader() != leader, f"{leader} leads again")
