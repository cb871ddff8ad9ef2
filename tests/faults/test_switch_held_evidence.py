"""Facts that only switches remember: the newest change, tenant changes and recent usage."""

import shutil
import time

from harness import (
    INCREMENT,
    check_promise,
    known_bug,
    poll_until,
    run_shell,
    start_fleet,
    wait_until,
)
from harness.store import restore_backup, save_backup

import capsule


@known_bug("K7", is_deterministic=False)
def test_rollback_is_not_served_while_the_only_switch_that_knows_is_silent():
    fleet = start_fleet()
    # The switches join, and get their witnesses.
    time.sleep(2)
    # Only switch 1 hears of anything that follows the copy of the disks.
    fleet.partition(["s2", "s3", "s4"], fleet.allocators)
    for node in fleet.allocators:
        run_shell(f"cp -a --sparse=always {fleet.directory / node} {node}.old")
    allocation = fleet.connect_api().create_allocation(rack=0)
    fleet.kill(*fleet.allocators)
    fleet.heal_partitions()
    fleet.partition(["s1"], fleet.allocators)
    for node in fleet.allocators:
        shutil.rmtree(fleet.directory / node)
        shutil.move(f"{node}.old", fleet.directory / node)

    fleet.start(*fleet.allocators)

    fleet.wait_for_leader()
    result = fleet.connect_api().try_call(
        "GetAllocation", allocation_id=allocation.id, timeout_s=10
    )
    check_promise(result.code != "NOT_FOUND", f"an acknowledged allocation is {result}")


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


@known_bug("K12", is_deterministic=False)
def test_usage_includes_the_last_capsules_of_a_crashed_switch():
    fleet = start_fleet()
    client, channel = fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(1)])

    def get_capsule_count():
        return client.get_tenant(allocation.info.tenant).usage.capsule_count

    channel.call(allocation, INCREMENT)
    wait_until(lambda: get_capsule_count() == 1)
    assert all(reply.ok for reply in channel.call_many(allocation, INCREMENT, [()] * 999))
    fleet.kill(f"s{allocation.info.switch_id}")

    is_complete = poll_until(lambda: get_capsule_count() == 1000, 12)
    check_promise(is_complete, f"the usage has {get_capsule_count()} of 1000 capsules")
