"""A recovery takes the right copy of a tenant after an earlier recovery or another store."""

import pytest
from harness import start_fleet, wait_until
from harness.store import (
    RESTART_OVERRIDES,
    list_announced_holders,
    move_disks_aside,
    restore_backup,
    save_backup,
    try_backup,
)
from store.test_store_recovery import restart_switches


def test_later_recovery_replays_no_change_that_an_earlier_one_gave_up():
    fleet = start_fleet(3, allocator_count=1)
    for name in ("deleted", "suspended"):
        fleet.create_tenant(name)
    save_backup(fleet)
    fleet.run_cli("tenant", "delete", "deleted")
    fleet.partition(fleet.allocators)
    restore_backup(fleet)
    fleet.run_cli("recover", *RESTART_OVERRIDES, timeout_s=60)
    fleet.heal_partitions()
    fleet.wait_until_ready()
    wait_until(lambda: try_backup(fleet).returncode == 0, 60)
    fleet.run_cli("tenant", "suspend", "suspended", timeout_s=60)

    restore_backup(fleet)
    fleet.run_cli("recover", *RESTART_OVERRIDES, timeout_s=60)

    tenants = fleet.run_cli("tenant", "list")["tenants"]
    states = {tenant["name"]: tenant["suspended"] for tenant in tenants}
    assert states == {"deleted": False, "suspended": True}


@pytest.mark.parametrize("gives_up_change", [False, True])
def test_kept_credentials_are_those_of_the_previous_recovery(gives_up_change):
    fleet = start_fleet(1, allocator_count=1)
    revoked_profile = fleet.create_tenant("acme")
    save_backup(fleet)
    if gives_up_change:
        fleet.run_cli("tenant", "update", "acme", "--max-rate", 1000)
        fleet.partition(fleet.allocators)
    restore_backup(fleet)
    announcement_count = len(list_announced_holders(fleet))
    fleet.run_cli("recover", *RESTART_OVERRIDES, timeout_s=60)
    fleet.heal_partitions()
    fleet.run_cli("tenant", "export-profiles", "profiles", timeout_s=60)
    wait_until(lambda: len(list_announced_holders(fleet)) > announcement_count, 60)

    restore_backup(fleet)
    fleet.run_cli("recover", "--keep-credentials", *RESTART_OVERRIDES, timeout_s=60)

    def get_code(profile):
        code = fleet.connect_api(profile=profile).try_call("ListAllocations").code
        return code in ("OK", "UNAUTHENTICATED") and code

    assert wait_until(lambda: get_code(revoked_profile)) == "UNAUTHENTICATED"
    assert wait_until(lambda: get_code(fleet.directory / "profiles/acme.toml")) == "OK"


def test_recovery_replays_no_change_of_another_store():
    fleet = start_fleet(1, allocator_count=1)
    fleet.create_tenant("acme")
    save_backup(fleet)
    move_disks_aside(fleet)
    restart_switches(fleet, "s1")
    fleet.start("a1")
    fleet.wait_until_ready()
    for name in ("acme", "other"):
        fleet.create_tenant(name)
    fleet.run_cli("tenant", "delete", "acme")

    for _ in range(2):
        restore_backup(fleet)
        fleet.run_cli("recover", *RESTART_OVERRIDES, timeout_s=60)

        assert [tenant["name"] for tenant in fleet.run_cli("tenant", "list")["tenants"]] == ["acme"]
