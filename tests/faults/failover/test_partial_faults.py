"""Faults of one link, replica or cell that leave the rest of the fleet working."""

import contextlib

import grpc
import pytest
from harness import (
    INCREMENT,
    add_filter_rules,
    check_promise,
    poll_until,
    start_fleet,
    wait_until,
)
from harness.store import restore_backup, save_backup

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
    save_backup(fleet)
    fleet.partition(["s1"], ["s2", "s3", "s4"])
    # The lease ends without a leader, and a halted one does not grant it again.
    fleet.kill(*fleet.allocators)
    wait_until(lambda: "lease expired" in fleet.read_log("s1"))
    restore_backup(fleet)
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


def start_waiting_fleet():
    """Also returns an allocation on a running switch."""
    fleet = start_fleet(6, 2)
    allocation = fleet.connect_api().create_allocation(rack=0)
    fleet.kill(*fleet.allocators, "s3", "s4", "s5", "s6")
    fleet.start(*fleet.allocators)
    return fleet, allocation


def test_every_call_works_after_a_cold_start_without_a_cell():
    fleet = start_fleet(9, 3)
    allocation = fleet.connect_api().create_allocation(rack=0)
    fleet.kill(*fleet.allocators, "s7", "s8", "s9")
    fleet.start(*fleet.allocators)
    api = fleet.connect_api()

    wait_until(lambda: api.try_call("GetAllocation", allocation_id=allocation.id).ok)

    for method in ("ListAllocations", "ListTenants"):
        check_promise(api.try_call(method, timeout_s=3).ok, f"{method} fails")


def test_tenant_records_wait_for_the_voters_after_a_cold_start():
    fleet, _ = start_waiting_fleet()
    api = fleet.connect_api()
    fleet.wait_for_leader()

    result = api.try_call("ListTenants", timeout_s=3)

    check_promise(not result.ok, "the tenant records are used while the ledger waits")
    fleet.start("s3", "s4", "s5", "s6")
    wait_until(lambda: api.try_call("ListTenants").ok)


def test_watch_claims_no_complete_list_while_a_cold_start_waits():
    fleet, allocation = start_waiting_fleet()
    api = fleet.connect_api()

    def read_complete_list():
        with contextlib.suppress(grpc.RpcError):
            first_list = next(api.open_watch(timeout_s=5))
            return first_list.complete and [first_list]

    check_promise(not poll_until(read_complete_list, 5), "a list is complete")
    fleet.start("s3", "s4", "s5", "s6")
    (first_list,) = wait_until(read_complete_list)
    assert [record.id for record in first_list.allocations] == [allocation.id]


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


@pytest.mark.own_cores
def test_followers_relay_every_command_of_a_switch_that_the_leader_cannot_command():
    fleet = start_fleet(8, 2)
    leader = fleet.wait_for_leader()
    api = fleet.connect_api(leader)
    allocation = api.create_allocation(rack=0)
    block_commands(fleet, [leader], "s1")
    # The first follower is the first relay.
    for row_count, killed_nodes in [(1, []), (2, [min(set(fleet.allocators) - {leader})])]:
        fleet.kill(*killed_nodes)
        result = api.try_call(
            "ResizeAllocation", timeout_s=4, allocation_id=allocation.id, row_counts=[row_count]
        )
        check_promise(result.ok, f"the resize to {row_count} rows returned {result}")
    check_promise("error" not in (output := fleet.try_cli("verify")), f"verify returned {output}")
