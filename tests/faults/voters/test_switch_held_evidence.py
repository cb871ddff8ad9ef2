"""Facts that only switches remember: the newest change, tenant changes and recent usage."""

import shutil
import time

import pytest
from harness import INCREMENT, check_promise, start_fleet, wait_until
from harness.store import copy_running_disks, restore_backup, save_backup

import capsule


def lose_change(fleet, uninformed_switches, make_change):
    """Returns `make_change()`, after a rollback that only `uninformed_switches` get to confirm."""
    # The switches join, and get their grantors.
    time.sleep(2)
    fleet.partition(uninformed_switches, fleet.allocators)
    copy_running_disks(fleet)
    result = make_change()
    fleet.kill(*fleet.allocators)
    fleet.heal_partitions()
    fleet.partition(sorted(set(fleet.switches) - set(uninformed_switches)), fleet.allocators)
    for node in fleet.allocators:
        shutil.rmtree(fleet.directory / node)
        shutil.move(f"{node}.old", fleet.directory / node)
    fleet.start(*fleet.allocators)
    fleet.wait_for_leader()
    return result


@pytest.mark.parametrize("informed_count", [1, 2, 3])
def test_rollback_is_not_served_while_the_switches_that_know_are_silent(informed_count):
    fleet = start_fleet()
    profile = fleet.create_tenant("acme")
    api = fleet.connect_api(profile=profile)
    allocation = api.create_allocation(rack=0)

    resize = lose_change(
        fleet,
        list(fleet.switches)[informed_count:],
        lambda: api.try_call(
            "ResizeAllocation", timeout_s=6, allocation_id=allocation.id, row_counts=[64]
        ),
    )

    assert resize.ok or informed_count == 1, resize
    result = fleet.connect_api().try_call("GetAllocation", allocation_id=allocation.id, timeout_s=3)
    check_promise(not (resize.ok and result.ok), f"a get after a lost resize returned {result}")
    fleet.heal_partitions()
    wait_until(lambda: any(cell["halt_reason"] for cell in fleet.list_cells()))


@pytest.mark.parametrize("cell_count", [2, 3])
def test_cell_that_missed_a_tenant_change_does_not_confirm_its_loss(cell_count):
    fleet = start_fleet(cell_count, cell_count)

    creation = lose_change(
        fleet,
        list(fleet.switches)[-1:],
        lambda: fleet.connect_api().try_call("CreateTenant", timeout_s=6, name="acme"),
    )

    assert creation.ok, creation
    result = fleet.connect_api().try_call("GetTenant", timeout_s=3, name="acme")
    check_promise(result.code != "NOT_FOUND", "an acknowledged tenant is gone")


def test_recovery_keeps_a_suspension_by_an_allocator_that_reached_no_switch():
    fleet = start_fleet()
    fleet.create_tenant("acme")
    save_backup(fleet)
    # The leader fills the switches' logs.
    time.sleep(2)
    follower = next(node for node in fleet.allocators if node != fleet.wait_for_leader())
    fleet.partition([follower], list(fleet.switches))
    fleet.connect_api(follower).call("UpdateTenant", name="acme", suspended=True)

    restore_backup(fleet)
    fleet.connect_api(fleet.wait_for_leader()).call("RecoverFleet", timeout_s=20)

    tenant = fleet.connect_client().get_tenant("acme")
    check_promise(tenant.suspended, "the recovery lifted the suspension")


def test_recovery_keeps_a_suspension_after_a_rolling_restart_of_the_switches():
    fleet = start_fleet()
    fleet.create_tenant("acme")
    save_backup(fleet)
    fleet.run_cli("tenant", "suspend", "acme")
    for node in fleet.switches:
        fleet.kill(node)
        fleet.start(node)
        time.sleep(2)
        fleet.wait_until_ready()

    restore_backup(fleet)
    fleet.run_cli("recover")

    tenant = fleet.connect_client().get_tenant("acme")
    check_promise(tenant.suspended, "the recovery lifted the suspension")


def test_usage_has_a_gap_for_the_last_capsules_of_a_crashed_switch():
    fleet = start_fleet()
    client, channel = fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(1)])

    def get_usage():
        return client.get_tenant(allocation.info.tenant).usage

    channel.call(allocation, INCREMENT)
    wait_until(lambda: get_usage().capsule_count == 1)
    gap_count = get_usage().gap_count
    assert all(reply.ok for reply in channel.call_many(allocation, INCREMENT, [()] * 999))
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.info.epoch == 2)

    usage = get_usage()
    check_promise(1 <= usage.capsule_count <= 1000, f"{usage} is no lower bound")
    check_promise(usage.gap_count > gap_count, f"{usage} has no gap for the crash")
