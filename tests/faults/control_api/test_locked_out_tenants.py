"""A tenant whose credential was revoked can get the new one, and loses nothing meanwhile."""

import time

import pytest
from harness import INCREMENT, check_promise, known_bug, poll_until, start_fleet, wait_until
from harness.store import restore_backup, save_backup

import capsule


def test_ttl_starts_with_the_first_capsule_after_a_recovery():
    fleet = start_fleet(1)
    with fleet.connect_client(fleet.create_tenant("acme")) as client:
        allocation_id = client.create_allocation([capsule.Table(1)], ttl_s=5).id
    save_backup(fleet)
    restore_backup(fleet)
    fleet.run_cli("recover")
    time.sleep(11)
    check_promise(fleet.run_cli("alloc", "list")["allocations"], "the allocation has expired")

    fleet.run_cli("tenant", "export-profiles", "profiles")
    client = fleet.connect_client(fleet.directory / "profiles" / "acme.toml")
    allocation = client.open_allocation(allocation_id)
    capsule.Channel(timeout=10).call(allocation, INCREMENT)
    wait_until(lambda: not client.list_allocations())


@pytest.mark.parametrize("move_count", [1, 2])
def test_ttl_starts_with_a_first_capsule_just_before_a_move(move_count):
    fleet = start_fleet(2)
    allocation_id = fleet.connect_client().create_allocation([capsule.Table(1)], ttl_s=5).id
    save_backup(fleet)
    restore_backup(fleet)
    fleet.run_cli("recover")
    client = fleet.connect_client()
    wait_until(lambda: client.list_allocations()[0].state == "serving")
    allocation = client.open_allocation(allocation_id)
    capsule.Channel(timeout=10).call(allocation, INCREMENT)
    for _ in range(move_count):
        client.move_allocation(allocation)
    check_promise(poll_until(lambda: not client.list_allocations(), 15), "it did not expire")


@known_bug("B265")
def test_ttl_starts_with_a_first_capsule_just_before_a_crash():
    fleet = start_fleet(3)
    allocation_id = fleet.connect_client().create_allocation([capsule.Table(1)], ttl_s=5).id
    save_backup(fleet)
    restore_backup(fleet)
    fleet.run_cli("recover")
    client = fleet.connect_client()
    wait_until(lambda: client.list_allocations()[0].state == "serving")
    allocation = client.open_allocation(allocation_id)
    epoch = allocation.info.epoch
    switch = f"s{allocation.info.switch_id}"
    fleet.partition([switch], fleet.allocators)
    capsule.Channel(timeout=10).call(allocation, INCREMENT)
    fleet.kill(switch)
    wait_until(lambda: allocation.info.epoch > epoch)
    check_promise(poll_until(lambda: not client.list_allocations(), 15), "it did not expire")


def test_credentials_are_exported_while_the_switches_are_off():
    fleet = start_fleet(6, cell_count=2)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    client.create_allocation([capsule.Table(1)], allowed_racks=[0])
    fleet.kill("s1", "s2", "s3", "s4")

    result = fleet.try_cli("tenant", "update", "acme", "--rotate-credential", timeout_s=5)
    exported = fleet.try_cli("tenant", "export-profiles", "profiles", timeout_s=10)
    check_promise("error" not in exported, f"export-profiles returned {exported}")
    assert fleet.connect_client(fleet.directory / "profiles" / "acme.toml").list_allocations()
    check_promise("are silent: 1" in result["error"]["message"], f"the update got {result}")
