"""`default_allowed_networks` applies to every tenant that has no networks of its own."""

import pytest
from harness import INCREMENT, check_promise, poll_until, start_fleet, try_call, wait_until
from harness.store import (
    RESTART_OVERRIDES,
    list_announced_holders,
    restart_allocators_in_turn,
    restore_backup,
    save_backup,
)
from upgrade.test_upgrade import BINARY_DIRECTORY, RELEASE_0_3_0_DIRECTORY, start_previous_fleet

import capsule

LOOPBACK_NETWORK = "127.0.0.0/8"
OTHER_NETWORK = "10.1.0.0/16"


def set_default_network(fleet, network):
    fleet.settings = f'default_allowed_networks = ["{network}"]'
    fleet.write_fleet_file()
    restart_allocators_in_turn(fleet)
    fleet.wait_until_ready()


def list_networks(fleet):
    tenants = fleet.try_cli("tenant", "list").get("tenants", [])
    return {tenant["name"]: tenant["allowed_networks"] for tenant in tenants}


def check_networks(fleet, **expected):
    expected = {name: [network] for name, network in expected.items()}
    is_applied = poll_until(lambda: list_networks(fleet) == expected, 30, 0.2)
    check_promise(is_applied, f"the networks are {list_networks(fleet)}")


@pytest.mark.parametrize("allocator_count", [1, 3])
def test_changed_default_networks_apply_to_the_allocations_of_an_existing_tenant(allocator_count):
    fleet = start_fleet(1, allocator_count=allocator_count)
    client = fleet.connect_client(fleet.create_tenant("acme"), timeout=60)
    fleet.create_tenant("own", "--network", LOOPBACK_NETWORK)
    allocation = client.create_allocation([capsule.Table(1)], queue_timeout=30)

    def is_answered():
        return not try_call(capsule.Channel(timeout=5).call, allocation, INCREMENT)[1]

    set_default_network(fleet, OTHER_NETWORK)
    check_networks(fleet, acme=OTHER_NETWORK, own=LOOPBACK_NETWORK)
    check_promise(poll_until(lambda: not is_answered(), 30), "capsules from outside still execute")

    set_default_network(fleet, LOOPBACK_NETWORK)
    wait_until(is_answered, 60)


def test_recovery_brings_no_former_default_networks_back():
    fleet = start_fleet(1, allocator_count=1)
    fleet.create_tenant("saved")
    save_backup(fleet)
    fleet.create_tenant("replayed")
    set_default_network(fleet, OTHER_NETWORK)

    restore_backup(fleet)
    fleet.run_cli("recover", timeout_s=60)

    check_networks(fleet, saved=OTHER_NETWORK, replayed=OTHER_NETWORK)


def test_tenant_of_release_0_3_0_follows_the_default_that_it_had_at_the_upgrade():
    fleet = start_previous_fleet(1, allocator_count=1, binary_directory=RELEASE_0_3_0_DIRECTORY)
    fleet.create_tenant("acme")
    fleet.create_tenant("own", "--network", "127.0.0.0/9")
    fleet.binary_directory = BINARY_DIRECTORY
    set_default_network(fleet, LOOPBACK_NETWORK)
    wait_until(lambda: "have the default networks" in fleet.read_log("a1"), 60)

    set_default_network(fleet, OTHER_NETWORK)

    check_networks(fleet, acme=OTHER_NETWORK, own="127.0.0.0/9")


def test_backup_of_release_0_3_0_brings_no_former_default_networks_back():
    fleet = start_previous_fleet(1, allocator_count=1, binary_directory=RELEASE_0_3_0_DIRECTORY)
    fleet.create_tenant("acme")
    save_backup(fleet)
    fleet.binary_directory = BINARY_DIRECTORY
    fleet.terminate("s1")
    fleet.start("s1")
    set_default_network(fleet, LOOPBACK_NETWORK)
    wait_until(lambda: "have the default networks" in fleet.read_log("a1"), 60)
    announcement_count = len(list_announced_holders(fleet))
    set_default_network(fleet, OTHER_NETWORK)
    wait_until(lambda: len(list_announced_holders(fleet)) > announcement_count, 60)

    restore_backup(fleet)
    fleet.run_cli("recover", *RESTART_OVERRIDES, timeout_s=60)

    check_networks(fleet, acme=OTHER_NETWORK)
