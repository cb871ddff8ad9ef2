"""A recovery waits for its evidence, and goes on without it only if the operator says so."""

import base64
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from control_api.test_wall_clock_steps import set_clock_offset, start_allocators
from harness import (
    Fleet,
    Host,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    create_lan,
    make_request_id,
    run_in_background,
    run_shell,
    start_fleet,
    wait_until,
)
from harness.store import (
    RESTART_OVERRIDES,
    list_announced_holders,
    list_halt_reasons,
    move_disks_aside,
    poll_for_tenant_log_holders,
    restore_backup,
    run_etcdctl,
    save_backup,
)
from store.test_recovery_replaced_switch import add_switch
from store.test_store_recovery import TENANT_LOG_CAPACITY, restart_switches

OVERRIDES = (*RESTART_OVERRIDES, "--accept-unlisted-switches")
# The leader repeats an unconfirmed refill or announcement after at most 4 s.
RESEND_WAIT_S = 7


def change_tenants_after_backup(fleet):
    for name in ("deleted", "suspended"):
        fleet.create_tenant(name)
    save_backup(fleet)
    fleet.run_cli("tenant", "delete", "deleted")
    fleet.run_cli("tenant", "suspend", "suspended")
    poll_for_tenant_log_holders(fleet, [int(node[1:]) for node in fleet.switches])


def check_tenant_changes(fleet):
    tenants = fleet.run_cli("tenant", "list")["tenants"]
    states = {tenant["name"]: tenant["suspended"] for tenant in tenants}
    check_promise(states == {"suspended": True}, f"the suspensions by tenant are {states}")


def wait_for_ready_stores(fleet):
    """A plain gRPC call is not repeated."""
    for node in fleet.allocators:
        api = fleet.connect_api(node)
        wait_until(lambda api=api: api.try_call("ListTenants").code == "FAILED_PRECONDITION", 60)


def check_refusal(fleet, cause, expected_overrides, *arguments, **options):
    error = str(fleet.try_cli("recover", *arguments, **options).get("error"))
    check_promise("failed_precondition" in error and cause in error, f"the error is {error}")
    assert tuple(option for option in OVERRIDES if option in error) == tuple(expected_overrides)
    assert all(list_halt_reasons(fleet))


def test_recovery_reads_the_logs_although_the_switches_have_stale_connections():
    create_lan()
    fleet = Fleet(3)
    fleet.hosts = {node: Host(2 + index) for index, node in enumerate(fleet.allocators)}
    for index, node in enumerate(fleet.switches):
        fleet.ips[node] = f"10.50.0.{20 + index}"
        run_shell(f"ip address add {fleet.ips[node]}/24 dev lan0")
    fleet.start_all()
    # The allocators open their standby connections.
    time.sleep(2)
    change_tenants_after_backup(fleet)
    former_leader = fleet.wait_for_leader()
    for host in fleet.hosts.values():
        host.power_off()
    move_disks_aside(fleet)
    # The kernels of the former hosts stop repeating their last segments.
    time.sleep(3)
    for index, node in enumerate(fleet.allocators):
        run_shell(f"ip link delete {fleet.hosts[node].link}")
        fleet.hosts[node] = Host(2 + index)
    run_shell("ip neighbor flush all")
    fleet.start(*fleet.allocators, arguments=["--restore", "ledger.backup"])

    wait_for_ready_stores(fleet)
    replica = next(node for node in fleet.allocators if node != former_leader)
    fleet.connect_api(replica).call("RecoverFleet")

    check_tenant_changes(fleet)


def test_recovery_waits_for_paused_holders():
    fleet = start_fleet(3)
    change_tenants_after_backup(fleet)
    restore_backup(fleet)
    fleet.pause(*fleet.switches)

    recovery = run_in_background(fleet.run_cli, "recover", timeout_s=60)
    time.sleep(3)
    fleet.resume(*fleet.switches)
    recovery.result()

    check_tenant_changes(fleet)


@pytest.mark.parametrize("fault", ["does not answer", "has restarted"])
def test_recovery_needs_every_holder(fault):
    fleet = start_fleet(3)
    change_tenants_after_backup(fleet)
    restore_backup(fleet)
    fleet.kill("s2")
    if fault == "has restarted":
        fleet.start("s2")
        wait_until(lambda: fleet.read_log("s2").count("receives capsules") == 2)

    cause = f"switch 2 at {fleet.get_ip('s2')}:7411 {fault}"
    check_refusal(fleet, cause, ["--accept-lost-tenant-changes"])

    fleet.run_cli("recover", "--accept-lost-tenant-changes")
    check_tenant_changes(fleet)


def test_tenant_change_is_acknowledged_only_once_a_holder_has_it():
    fleet = start_fleet(3)
    fleet.create_tenant("acme")
    save_backup(fleet)
    api = fleet.connect_api()
    add_filter_rules("ip daddr 127.77.2.0/24 tcp dport 7411 reject with tcp reset")

    suspension = api.try_call("UpdateTenant", timeout_s=3, name="acme", suspended=True)

    move_disks_aside(fleet)
    clear_filter_rules()
    fleet.start(*fleet.allocators, arguments=["--restore", "ledger.backup"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    fleet.run_cli("recover")
    assert not fleet.run_cli("tenant", "show", "acme")["suspended"]
    check_promise(not suspension.ok, "the recovery lifted an acknowledged suspension")
    assert suspension.code in ("UNAVAILABLE", "DEADLINE_EXCEEDED")


def reject_connections_to(fleet, *nodes):
    clear_filter_rules()
    addresses = ", ".join(fleet.get_ip(node) for node in nodes)
    add_filter_rules(f"ip daddr {{ {addresses} }} tcp dport 7411 reject with tcp reset")


@pytest.mark.parametrize("rejecting_nodes", [["s1"], ["s1", "s2", "s3"]], ids="-".join)
def test_lost_refill_is_repeated_after_the_only_holder_of_a_change_restarts(rejecting_nodes):
    fleet = start_fleet(3)
    save_backup(fleet)
    assert poll_for_tenant_log_holders(fleet, [1, 2, 3])
    reject_connections_to(fleet, "s2", "s3")
    fleet.connect_api().call("CreateTenant", name="acme")
    reject_connections_to(fleet, *rejecting_nodes)
    fleet.kill("s1")
    fleet.start("s1")
    wait_until(lambda: fleet.read_log("s1").count("receives capsules") == 2)
    time.sleep(2)
    clear_filter_rules()
    time.sleep(RESEND_WAIT_S)

    restore_backup(fleet)
    fleet.run_cli("recover")

    names = [tenant["name"] for tenant in fleet.run_cli("tenant", "list")["tenants"]]
    check_promise(names == ["acme"], f"the tenants are {names}")


def leave_only_a_new_holder_reachable(fleet):
    """Only s3 learns that it has become a holder. Creates the tenant `acme`."""
    fleet.kill("s3")
    assert poll_for_tenant_log_holders(fleet, [1, 2])
    # Its copy follows the announcement on the same connections.
    fleet.create_tenant("acme")
    save_backup(fleet)
    reject_connections_to(fleet, "s1", "s2")
    fleet.start("s3")
    assert poll_for_tenant_log_holders(fleet, [1, 2, 3])


def test_tenant_change_is_not_acknowledged_by_an_unannounced_holder_alone():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    leave_only_a_new_holder_reachable(fleet)

    suspension = api.try_call("UpdateTenant", timeout_s=3, name="acme", suspended=True)

    fleet.kill("s3")
    move_disks_aside(fleet)
    clear_filter_rules()
    fleet.start(*fleet.allocators, arguments=["--restore", "ledger.backup"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    fleet.run_cli("recover")
    assert not fleet.run_cli("tenant", "show", "acme")["suspended"]
    check_promise(not suspension.ok, "the recovery lifted an acknowledged suspension")
    assert suspension.code in ("UNAVAILABLE", "DEADLINE_EXCEEDED")


def count_stored_holders(response):
    return response and base64.b64decode(response["kvs"][0]["value"]).count(b":7411")


def test_tenant_changes_stop_needing_the_former_holders_once_one_knows_the_new_ones():
    fleet = start_fleet(5)
    assert poll_for_tenant_log_holders(fleet, [1, 2, 3, 4, 5])
    fleet.kill("s5")
    assert poll_for_tenant_log_holders(fleet, [1, 2, 3, 4])
    fleet.start("s5")
    assert poll_for_tenant_log_holders(fleet, [1, 2, 3, 4, 5])
    leader = fleet.wait_for_leader()
    stored = ["get", "capsule/tenant-log"]
    wait_until(lambda: count_stored_holders(run_etcdctl(fleet, leader, *stored)) == 5)

    reject_connections_to(fleet, "s1", "s2", "s3", "s4")

    fleet.create_tenant("acme")


def test_lost_announcement_is_repeated():
    fleet = start_fleet(5)
    save_backup(fleet)
    assert poll_for_tenant_log_holders(fleet, [1, 2, 3, 4, 5])
    reject_connections_to(fleet, "s5")
    fleet.kill("s1")
    assert poll_for_tenant_log_holders(fleet, [2, 3, 4, 5])
    time.sleep(1)
    clear_filter_rules()
    time.sleep(RESEND_WAIT_S)

    restore_backup(fleet)
    fleet.kill("s2", "s3", "s4")

    # The former announcement would name switch 1 first.
    check_refusal(fleet, "hold tenant changes, switch 2 at", ["--accept-lost-tenant-changes"])


def test_recovery_needs_no_switch_that_holds_no_copies():
    fleet = start_fleet(13)
    assert poll_for_tenant_log_holders(fleet, range(1, 13))
    save_backup(fleet)
    restore_backup(fleet)
    fleet.kill("s13")

    assert fleet.run_cli("recover")["recovered_cells"]


@pytest.mark.parametrize("has_empty_store_run", [False, True], ids=["restarted", "empty_store"])
def test_recovery_refuses_after_a_power_loss(has_empty_store_run):
    fleet = start_fleet(3)
    profile = fleet.create_tenant("acme")
    change_tenants_after_backup(fleet)
    move_disks_aside(fleet)
    restart_switches(fleet, *fleet.switches)
    if has_empty_store_run:
        fleet.start(*fleet.allocators)
        wait_until(lambda: fleet.connect_api().try_call("CreateTenant", name="other").ok, 60)
        time.sleep(1)
        move_disks_aside(fleet)
    fleet.start(*fleet.allocators, arguments=["--restore", "ledger.backup"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)

    check_refusal(fleet, "no switch that answers remembers", RESTART_OVERRIDES)
    for given, missing in (RESTART_OVERRIDES, reversed(RESTART_OVERRIDES)):
        check_refusal(fleet, "lacks evidence", [missing], given)

    fleet.run_cli("recover", "--keep-credentials", *RESTART_OVERRIDES)
    # No refusal has revoked it.
    fleet.run_cli("alloc", "list", profile=profile)


def test_recovery_of_a_backup_without_tenants_refuses_the_logs_of_another_store():
    fleet = start_fleet(3)
    save_backup(fleet)
    fleet.create_tenant("acme")
    move_disks_aside(fleet)
    restart_switches(fleet, *fleet.switches)
    announcement_count = len(list_announced_holders(fleet))
    fleet.start(*fleet.allocators)
    wait_until(lambda: list_announced_holders(fleet)[announcement_count:][-1:] == ["1, 2, 3"], 60)
    # Its copy follows the announcement on the same connections.
    fleet.create_tenant("other")
    restore_backup(fleet)

    check_refusal(fleet, "have followed another since", RESTART_OVERRIDES)


def test_recovery_refuses_after_more_changes_than_the_switches_hold():
    fleet = start_fleet(1, allocator_count=1)
    change_tenants_after_backup(fleet)
    api = fleet.connect_api()
    with ThreadPoolExecutor(64) as executor:
        names = (f"tenant-{index}" for index in range(TENANT_LOG_CAPACITY))
        list(executor.map(lambda name: api.call("CreateTenant", name=name), names))
    restore_backup(fleet)

    check_refusal(fleet, "more tenants have changed", ["--accept-lost-tenant-changes"])


@pytest.mark.parametrize("outdated_nodes", [["a1"], ["a2"], ["a1", "a2", "a3"]], ids="-".join)
def test_recovery_refuses_an_outdated_fleet_file(outdated_nodes):
    fleet = start_fleet(3)
    save_backup(fleet)
    current_path = fleet.fleet_path
    outdated_path = Path(shutil.copy(current_path, fleet.directory / "outdated.toml"))
    fleet.switches["s4"] = {"rack": 4, "cell": 0}
    add_switch(fleet, 4)
    poll_for_tenant_log_holders(fleet, [1, 2, 3, 4])
    move_disks_aside(fleet)
    for node in fleet.allocators:
        fleet.fleet_path = outdated_path if node in outdated_nodes else current_path
        fleet.start(node, arguments=["--restore", "ledger.backup"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)

    cause = "such as at 127.77.2.4:7411" if len(outdated_nodes) == 3 else "has other switches"
    profile = fleet.restrict_profile(["a1"])
    check_refusal(fleet, cause, ["--accept-unlisted-switches"], profile=profile)

    shutil.copy(current_path, outdated_path)
    fleet.run_cli("recover", profile=profile)
    fleet.wait_until_ready()
    assert len(fleet.list_cells()[0]["switches"]) == 4


def test_recovery_takes_the_time_from_a_switch_that_the_backup_lacks():
    offset_s = 1000
    set_clock_offset(0)
    fleet = Fleet(1)
    fleet.write_fleet_file()
    start_allocators(fleet, *fleet.allocators)
    fleet.start("s1")
    fleet.wait_until_ready()
    save_backup(fleet)
    move_disks_aside(fleet)
    # From here on the offset stands for the correct time.
    set_clock_offset(offset_s)
    start_allocators(fleet, *fleet.allocators, arguments=["--restore", "ledger.backup"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    fleet.run_cli("recover")
    fleet.switches = {"s2": {"rack": 1, "cell": 0}}
    add_switch(fleet, 2)
    fleet.run_cli("switch", "remove", 1)
    fleet.kill("s1")
    earlier_id = int(fleet.run_cli("alloc", "create")["id"], 16)
    poll_for_tenant_log_holders(fleet, [2])

    restore_backup(fleet)
    fleet.run_cli("recover")
    times_ms = [fleet.connect_api(node).call("GetAllocators").time_ms for node in fleet.allocators]
    check_promise(max(times_ms) - min(times_ms) < 100_000, f"the fleet's times are {times_ms}")
    fleet.run_cli("switch", "remove", 1, "--force")

    fleet.wait_until_ready()
    later_id = int(wait_until(lambda: fleet.try_cli("alloc", "create").get("id")), 16)
    check_promise(later_id > earlier_id, f"ID {later_id:x} follows {earlier_id:x}")


@pytest.mark.parametrize("options", [[], ["--keep-credentials"]], ids=["revoked", "kept"])
def test_recovery_counts_one_usage_gap(options):
    fleet = start_fleet(3)
    profile = fleet.create_tenant("acme")
    save_backup(fleet)
    fleet.connect_api(profile=profile).create_allocation()
    restore_backup(fleet)
    wait_for_ready_stores(fleet)

    request = {"request_id": make_request_id(), "keep_credentials": bool(options)}
    calls = [
        fleet.connect_api(node).start_call("RecoverFleet", **request) for node in fleet.allocators
    ]

    for call in calls:
        call.wait_for_result().get_value()
    gap_count = fleet.run_cli("tenant", "show", "acme")["usage"]["gap_count"]
    check_promise(gap_count == 1, f"gap_count is {gap_count}")
