"""Backups, restores and recoveries of a fleet that has changed since its backup."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from control_api.test_wall_clock_steps import (
    STEP_S,
    set_clock_offset,
    start_allocators,
)
from harness import (
    INCREMENT,
    check_promise,
    get_program_path,
    make_request_id,
    poll_until,
    start_fleet,
    wait_until,
)
from harness.store import (
    RESTART_OVERRIDES,
    copy_disk,
    is_ready,
    list_halt_reasons,
    move_disks_aside,
    poll_for_allocations,
    poll_for_tenant_log_holders,
    replace_disk,
    restart_allocators_in_turn,
    restore_backup,
    save_backup,
    try_backup,
    wait_for_members,
)

import capsule

CAPSULE_COUNT = 1000
TENANT_LOG_CAPACITY = 16384


def restart_switches(fleet, *nodes):
    fleet.kill(*nodes)
    fleet.start(*nodes)


def get_capsule_count(fleet, tenant):
    return fleet.run_cli("tenant", "show", tenant)["usage"]["capsule_count"]


def send_capsules(allocation):
    replies = capsule.Channel().call_many(allocation, INCREMENT, [()] * CAPSULE_COUNT)
    assert all(reply.ok for reply in replies)


@pytest.mark.parametrize("state", ["halt_reason", "wait_reason"])
def test_backup_of_an_unconfirmed_store_keeps_the_file(state):
    fleet = start_fleet()
    fleet.run_cli("alloc", "create", "counter")
    save_backup(fleet)
    contents = (fleet.directory / "ledger.backup").read_bytes()
    move_disks_aside(fleet)
    if state == "wait_reason":
        fleet.pause(*fleet.switches)
    fleet.start(*fleet.allocators)
    wait_until(lambda: any(cell[state] for cell in fleet.list_cells()), 60)
    result = try_backup(fleet)
    check_promise(result.returncode == 1, "the backup of an empty store succeeded")
    assert "may lack acknowledged writes" in result.stderr
    assert (fleet.directory / "ledger.backup").read_bytes() == contents


@pytest.mark.parametrize("is_file_deleted", [False, True], ids=["replaced", "deleted"])
def test_restore_option_does_nothing_after_the_recovery(is_file_deleted):
    fleet = start_fleet()
    save_backup(fleet)
    restore_backup(fleet)
    fleet.run_cli("recover")
    fleet.run_cli("alloc", "create", "counter")
    save_backup(fleet)
    if is_file_deleted:
        (fleet.directory / "ledger.backup").unlink()
    wait_for_members(fleet)
    fleet.kill("a3")
    fleet.start("a3", arguments=["--restore", "ledger.backup"])
    check_promise(poll_until(lambda: is_ready(fleet, "a3"), 30), "the allocator did not start")


def test_second_restore_keeps_the_allocations_of_its_backup():
    fleet = start_fleet()
    save_backup(fleet, "older.backup")
    for name in ("zeta", "acme"):
        fleet.create_tenant(name)
        fleet.run_cli("alloc", "create", name, "--tenant", name)
    save_backup(fleet, "newer.backup")
    for name in ("older.backup", "newer.backup"):
        restore_backup(fleet, name)
        fleet.run_cli("recover")
        fleet.run_cli("tenant", "export-profiles", "profiles")
    check_promise(poll_for_allocations(fleet, ["zeta", "acme"]), "an allocation was deleted")


def test_tenant_that_was_created_again_keeps_the_allocations_of_a_newer_backup():
    fleet = start_fleet()
    save_backup(fleet, "older.backup")
    fleet.create_tenant("zeta")
    fleet.create_tenant("acme")
    fleet.run_cli("alloc", "create", "counter", "--tenant", "acme")
    save_backup(fleet, "newer.backup")
    fleet.kill(*fleet.allocators)
    restart_switches(fleet, *fleet.switches)
    restore_backup(fleet, "older.backup")
    fleet.run_cli("recover", *RESTART_OVERRIDES)
    fleet.create_tenant("acme")
    restore_backup(fleet, "newer.backup")
    fleet.run_cli("recover", *RESTART_OVERRIDES)
    check_promise(poll_for_allocations(fleet, ["counter"]), "the allocation was deleted")


def test_recovery_bills_no_tenant_for_another():
    fleet = start_fleet()
    save_backup(fleet)
    client = fleet.connect_client(fleet.create_tenant("zeta"))
    fleet.create_tenant("alpha")
    send_capsules(client.create_allocation([capsule.Table(128)]))
    wait_until(lambda: get_capsule_count(fleet, "zeta") == CAPSULE_COUNT)
    restore_backup(fleet)
    fleet.run_cli("recover")
    fleet.create_tenant("beta")

    def get_counts():
        return [get_capsule_count(fleet, name) for name in ("zeta", "alpha", "beta")]

    wait_until(lambda: any(get_counts()), 60, 0.5)
    check_promise(get_counts() == [CAPSULE_COUNT, 0, 0], f"the totals are {get_counts()}")


def test_restore_reuses_no_id_of_a_cell_that_the_backup_lacks():
    fleet = start_fleet(3)
    save_backup(fleet)
    added_switches = {f"s{number}": {"rack": number, "cell": 1} for number in (4, 5, 6)}
    fleet.switches |= added_switches
    fleet.write_fleet_file()
    fleet.kill(*fleet.allocators)
    fleet.start(*fleet.allocators, *added_switches)
    fleet.wait_until_ready()
    earlier_id = fleet.run_cli("alloc", "create", "earlier", "--rack", 4)["id"]
    fleet.kill(*fleet.allocators)
    restart_switches(fleet, *fleet.switches)
    restore_backup(fleet)
    fleet.run_cli("recover", *RESTART_OVERRIDES)
    fleet.wait_until_ready()
    later_id = fleet.run_cli("alloc", "create", "later", "--rack", 4)["id"]
    check_promise(later_id > earlier_id, f"ID {later_id} follows {earlier_id}")


def test_recovery_repeats_tenant_changes_after_every_switch_has_restarted():
    fleet = start_fleet()
    for name in ("deleted", "suspended"):
        fleet.create_tenant(name)
    save_backup(fleet)
    fleet.run_cli("tenant", "delete", "deleted")
    fleet.run_cli("tenant", "suspend", "suspended")
    restart_switches(fleet, *fleet.switches)
    # Leaves time for the copies, and changes the leader that sends them.
    restart_allocators_in_turn(fleet)
    restore_backup(fleet)
    fleet.run_cli("recover")
    tenants = fleet.run_cli("tenant", "list")["tenants"]
    states = {tenant["name"]: tenant["suspended"] for tenant in tenants}
    check_promise(states == {"suspended": True}, f"the suspensions by tenant are {states}")


def test_recovery_repeats_tenant_changes_after_every_switch_was_replaced():
    fleet = start_fleet(1)
    fleet.create_tenant("deleted")
    fleet.switches = {"s2": {"rack": 1, "cell": 0}}
    fleet.write_fleet_file()
    fleet.start("s2")
    fleet.run_cli("switch", "add", 2, "--fleet", fleet.fleet_path)
    fleet.wait_until_ready()
    fleet.run_cli("switch", "remove", 1)
    fleet.kill("s1")
    save_backup(fleet)
    fleet.run_cli("tenant", "delete", "deleted")
    poll_for_tenant_log_holders(fleet, [2])
    restore_backup(fleet)
    fleet.run_cli("recover")
    check_promise(not fleet.run_cli("tenant", "list")["tenants"], "the deleted tenant is back")


def test_empty_tenant_updates_evict_no_lost_change():
    fleet = start_fleet(1)
    api = fleet.connect_api()
    names = [f"tenant-{index}" for index in range(512)]
    with ThreadPoolExecutor(64) as executor:
        list(executor.map(lambda name: api.call("CreateTenant", name=name), [*names, "deleted"]))
    save_backup(fleet)
    fleet.run_cli("tenant", "delete", "deleted")

    def fetch_credentials(name):
        for _ in range(TENANT_LOG_CAPACITY // len(names) + 1):
            api.call("UpdateTenant", name=name)

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(fetch_credentials, names))

    restore_backup(fleet)
    fleet.run_cli("recover")

    tenants = fleet.run_cli("tenant", "list")["tenants"]
    check_promise(len(tenants) == len(names), "the deleted tenant is back")


def test_recovery_covers_a_cell_that_has_not_noticed_the_rollback():
    fleet = start_fleet(4, 2)
    wait_for_members(fleet)
    for node in fleet.allocators:
        copy_disk(fleet, node, f"{node}.old")
    earlier_ids = [fleet.run_cli("alloc", "create", "--rack", rack)["id"] for rack in (0, 2)]
    fleet.kill(*fleet.allocators)
    restart_switches(fleet, "s3", "s4")
    for node in fleet.allocators:
        replace_disk(fleet, node, f"{node}.old")
    fleet.start(*fleet.allocators)
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    cells = fleet.run_cli("recover", "--accept-lost-tenant-changes")["recovered_cells"]
    check_promise(cells == [0, 1], f"only cells {cells} were recovered")
    fleet.wait_until_ready()
    assert fleet.run_cli("alloc", "create", "--rack", 2)["id"] > earlier_ids[1]


@pytest.mark.parametrize("is_refilled", [False, True], ids=["logged", "refilled"])
def test_tenant_call_does_not_run_again_after_a_recovery(is_refilled):
    fleet = start_fleet()
    fleet.create_tenant("acme")
    save_backup(fleet)
    resumption = {"request_id": make_request_id(), "name": "acme", "suspended": False}
    api = fleet.connect_api()
    api.call("UpdateTenant", **resumption)
    for _ in range(64 if is_refilled else 0):
        refusal = api.try_call("CreateTenant", name="acme")
        assert refusal.code == "ALREADY_EXISTS"
    fleet.connect_api().call("UpdateTenant", name="acme", suspended=True)
    if is_refilled:
        # The switches get only the newest record again.
        restart_switches(fleet, *fleet.switches)
        fleet.wait_until_ready()
        time.sleep(5)
    restore_backup(fleet)
    fleet.run_cli("recover")
    wait_until(lambda: is_ready(fleet, "a1"))
    api = fleet.connect_api()

    result = api.try_call("UpdateTenant", **resumption)

    check_promise(api.call("GetTenant", name="acme").suspended, "the call has run twice")
    assert result.code == ("UNKNOWN" if is_refilled else "OK")
    api.call("UpdateTenant", **resumption | {"request_id": make_request_id()})


def test_refused_tenant_call_does_not_run_after_a_recovery():
    fleet = start_fleet()
    save_backup(fleet)
    deletion = {"request_id": make_request_id(), "name": "acme"}
    assert fleet.connect_api().try_call("DeleteTenant", **deletion).code == "NOT_FOUND"
    fleet.create_tenant("acme")
    restore_backup(fleet)
    fleet.run_cli("recover")
    wait_until(lambda: is_ready(fleet, "a1"))

    result = fleet.connect_api().try_call("DeleteTenant", **deletion)

    check_promise(result.code == "UNKNOWN", f"the repeat got {result}")


def test_status_shows_the_leases_of_switches_after_a_restore():
    fleet = start_fleet()
    fleet.run_cli("alloc", "create")
    save_backup(fleet)
    restore_backup(fleet)

    def list_conditions():
        return [switch["condition"] for cell in fleet.list_cells() for switch in cell["switches"]]

    check_promise(poll_until(lambda: list_conditions() == ["up"] * 4, 15), "no switch has a lease")


def restore_with_slow_clocks(fleet):
    move_disks_aside(fleet)
    set_clock_offset(0)
    start_allocators(fleet, *fleet.allocators, arguments=["--restore", "ledger.backup"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)


def test_recovery_refuses_a_clock_that_is_behind_the_backup(monkeypatch):
    fleet = start_fleet(1)
    set_clock_offset(STEP_S)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_program_path("wall_clock")))
        patch.setenv("WALL_CLOCK_FILE", str(Path("clock").absolute()))
        save_backup(fleet)
    restore_with_slow_clocks(fleet)

    error = str(fleet.try_cli("recover").get("error"))

    check_promise("behind the backup" in error and "timeout" not in error, f"the error is {error}")
    set_clock_offset(STEP_S)
    # absl::Now() follows a step only after up to 2 s.
    wait_until(lambda: fleet.try_cli("recover").get("recovered_cells"))
