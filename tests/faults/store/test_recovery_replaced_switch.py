"""Recoveries from a backup that precedes the replacement of a switch."""

import shutil
import signal
import subprocess
import time

import pytest
from harness import (
    INCREMENT,
    Fleet,
    check_promise,
    make_spec,
    poll_until,
    start_fleet,
    start_process,
    wait_until,
)
from harness.network import add_filter_rules, add_nft_rules
from harness.store import (
    RESTART_OVERRIDES,
    list_halt_reasons,
    poll_for_tenant_log_holders,
    restore_backup,
    save_backup,
    try_backup,
    wait_for_members,
)

import capsule

RACK = 3
ETCD_ADDRESS = "127.77.1.1:2379"
ETCD_SECRET = "secrets/allocator/etcd"
EXTERNAL_ETCD_SETTINGS = f"""
[external_etcd]
endpoints = ["{ETCD_ADDRESS}"]
ca_certificate = "{ETCD_SECRET}-ca.pem"
certificate = "{ETCD_SECRET}.pem"
private_key = "{ETCD_SECRET}.key"
"""


def remove_switch_after_backup():
    fleet = start_fleet(4)
    save_backup(fleet)
    fleet.run_cli("switch", "remove", 4)
    fleet.kill("s4")
    return fleet


def add_switch(fleet, switch_id):
    fleet.write_fleet_file()
    fleet.start(f"s{switch_id}")
    fleet.run_cli("switch", "add", switch_id, "--fleet", fleet.fleet_path)
    fleet.wait_until_ready()
    switches = fleet.run_cli("switch", "list")["switches"]
    poll_for_tenant_log_holders(fleet, sorted(switch["id"] for switch in switches))


def check_rack_serves(fleet, expected_ip):
    api, spec = fleet.connect_api(), make_spec(racks={"allowed_racks": [RACK]})
    is_created = poll_until(lambda: api.try_call("CreateAllocation", spec=spec).ok, 15)
    check_promise(is_created, f"rack {RACK} has no switch that takes allocations")
    record = api.list_allocations()[0]
    check_promise(record.switch_address == f"{expected_ip}:7410", record.switch_address)
    capsule.Channel().call(fleet.connect_client().open_allocation(record.id), INCREMENT)
    fleet.run_cli("verify")


def test_recovery_ends_after_another_switch_has_taken_a_replaced_address():
    fleet = remove_switch_after_backup()
    former_ip = fleet.get_ip("s4")
    fleet.ips["s4"] = "127.77.2.44"
    add_switch(fleet, 4)
    fleet.switches["s5"] = {"rack": RACK + 1, "cell": 0}
    fleet.ips["s5"] = former_ip
    add_switch(fleet, 5)
    restore_backup(fleet)

    output = fleet.try_cli("recover")

    check_promise("error" not in output, f"no switch is obsolete, but the recovery got {output}")
    check_rack_serves(fleet, "127.77.2.44")


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "started_later"])
def test_recovery_registers_the_new_data_address(is_running):
    fleet = remove_switch_after_backup()
    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    add_switch(fleet, 4)
    stopped_nodes = [] if is_running else ["s4"]
    fleet.kill(*stopped_nodes)

    restore_backup(fleet)
    fleet.run_cli("recover", *([] if is_running else ["--accept-lost-tenant-changes"]))
    fleet.start(*stopped_nodes)

    check_rack_serves(fleet, "127.77.3.4")


def test_recovery_keeps_the_address_of_a_switch_behind_a_nat():
    fleet = start_fleet(4)
    rule = f"ip daddr 127.77.3.4 dnat to {fleet.get_ip('s4')}"
    add_nft_rules("nat", "type nat hook output priority -100", [rule])
    fleet.run_cli("switch", "remove", 4)
    fleet.kill("s4")
    fleet.switches["s4"]["public_data_address"] = "127.77.3.4:7410"
    add_switch(fleet, 4)
    save_backup(fleet)

    restore_backup(fleet)
    fleet.run_cli("recover")

    check_rack_serves(fleet, "127.77.3.4")


@pytest.mark.parametrize(
    ("switch_id", "ip", "is_exit_reported"),
    [(4, "127.77.2.44", True), (4, "127.77.2.44", False), (5, "127.77.2.4", False)],
    ids=["new_host_with_exit_report", "new_host", "new_id"],
)
def test_recovery_registers_the_replacement(switch_id, ip, is_exit_reported):
    fleet = remove_switch_after_backup()
    old_fleet_path = shutil.copy(fleet.fleet_path, fleet.directory / "old.toml")
    fleet.switches[f"s{switch_id}"] = fleet.switches.pop("s4")
    fleet.ips[f"s{switch_id}"] = ip
    add_switch(fleet, switch_id)

    restore_backup(fleet)
    fleet.run_cli("recover")
    if is_exit_reported:
        assert report_exit(fleet, old_fleet_path).returncode == 0
    elif ip != "127.77.2.4":
        wait_for_former_switch(fleet)
        fleet.run_cli("switch", "remove", 4, "--force")

    check_rack_serves(fleet, ip)


def wait_for_former_switch(fleet):
    name = "switch 4 at 127.77.2.4:7411"
    wait_until(lambda: any(name in cell["wait_reason"] for cell in fleet.list_cells()))


def report_exit(fleet, fleet_path):
    return fleet.run_program("capsule-switch", "--fleet", fleet_path, "--id", 4, "--report-exit")


def test_recovery_registers_the_new_data_address_of_a_switch_that_starts_after_it():
    fleet = remove_switch_after_backup()
    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    add_switch(fleet, 4)
    fleet.kill("s4")

    restore_backup(fleet)
    fleet.run_cli("recover", "--accept-lost-tenant-changes")
    report_exit(fleet, fleet.fleet_path)
    wait_until(lambda: any("recovery_finished" in fleet.read_log(a) for a in fleet.allocators))
    fleet.start("s4")

    check_rack_serves(fleet, "127.77.3.4")


def test_recovery_registers_the_new_data_address_if_the_backup_predates_the_first_start():
    fleet = Fleet(4)
    fleet.write_fleet_file()
    fleet.start(*fleet.allocators, "s1", "s2", "s3")
    wait_until(
        lambda: fleet.connect_api().try_call("CreateTenant", name="acme").code != "UNAVAILABLE"
    )
    wait_until(lambda: try_backup(fleet).returncode == 0)
    fleet.run_cli("switch", "remove", 4)
    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    add_switch(fleet, 4)

    restore_backup(fleet)
    fleet.run_cli("recover")

    check_rack_serves(fleet, "127.77.3.4")


def replace_running_switch_after_backup():
    fleet = start_fleet(4)
    save_backup(fleet)
    fleet.run_cli("switch", "remove", 4)
    fleet.processes["predecessor"] = fleet.processes.pop("s4")
    fleet.ips["s4"] = "127.77.2.44"
    add_switch(fleet, 4)
    restore_backup(fleet)
    return fleet


def test_recovery_registers_the_replacement_of_a_switch_that_still_runs():
    fleet = replace_running_switch_after_backup()

    fleet.run_cli("recover")

    check_rack_serves(fleet, "127.77.2.44")


def test_no_epoch_serves_until_the_switches_that_the_fleet_file_lacks_are_empty():
    fleet = start_fleet(2)
    # Without its client, the handle learns of no loss.
    with fleet.connect_client() as client:
        earlier = client.create_allocation([capsule.Table(128)])
    save_backup(fleet)
    for node in fleet.switches:
        fleet.processes[f"former-{node}"] = fleet.processes.pop(node)
        fleet.ips[node] = f"127.77.4.{node[1:]}"
    fleet.write_fleet_file()
    fleet.start(*fleet.switches)
    restore_backup(fleet)
    # The former switches keep granting leases to each other.
    add_filter_rules("ip saddr 127.77.1.0/24 ip daddr 127.77.2.0/24 drop")

    fleet.run_cli("recover", *RESTART_OVERRIDES)

    api, channel = fleet.connect_api(), capsule.Channel()
    result = api.try_call("GetAllocation", allocation_id=earlier.id, timeout_s=4)
    check_promise(not result.ok, "a new epoch is shown while the earlier one answers")
    # The status does not wait for the list of allocations, which the recovery holds back.
    status = fleet.run_cli("status", timeout_s=1.4)
    assert "former switch 2 at 127.77.2.2:7411" in status["cells"][0]["wait_reason"]
    channel.call(earlier, INCREMENT)
    fleet.heal_partitions()
    wait_until(lambda: api.get_state(earlier.id) == "SERVING")
    assert api.get_allocation(earlier.id).switch_address.startswith("127.77.4.")
    check_promise(not channel.call_many(earlier, INCREMENT, [()])[0].ok, "the lost epoch answers")


def test_recovery_registers_the_replacement_of_a_switch_that_returns_during_it():
    fleet = replace_running_switch_after_backup()

    fleet.pause("predecessor")
    fleet.run_cli("recover")
    fleet.resume("predecessor")

    check_rack_serves(fleet, "127.77.2.44")


def move_switch_to_cell_0_after_backup(ip):
    fleet = start_fleet(6, 2)
    save_backup(fleet)
    fleet.run_cli("switch", "remove", 4)
    fleet.kill("s4")
    fleet.ips["s4"], fleet.switches["s4"]["cell"] = ip, 0
    add_switch(fleet, 4)
    restore_backup(fleet)
    return fleet


def test_forced_removal_finds_the_former_switch_of_a_replacement_in_another_cell():
    fleet = move_switch_to_cell_0_after_backup("127.77.2.44")

    fleet.run_cli("recover")
    wait_for_former_switch(fleet)
    fleet.run_cli("switch", "remove", 4, "--force")

    check_rack_serves(fleet, "127.77.2.44")


def test_recovery_registers_a_switch_in_its_new_cell():
    fleet = move_switch_to_cell_0_after_backup("127.77.2.4")

    fleet.run_cli("recover")

    fleet.wait_until_ready()
    check_promise(len(fleet.list_cells()[0]["switches"]) == 4, "the switch is in its former cell")


def start_etcd(fleet, data_directory, max_operation_count=1024):
    return start_process(
        "etcd",
        f"--data-dir={data_directory}",
        f"--max-txn-ops={max_operation_count}",
        f"--listen-client-urls=https://{ETCD_ADDRESS}",
        f"--advertise-client-urls=https://{ETCD_ADDRESS}",
        f"--cert-file={ETCD_SECRET}.pem",
        f"--key-file={ETCD_SECRET}.key",
        cwd=fleet.directory,
        stderr=subprocess.DEVNULL,
    )


def test_allocator_refuses_an_external_etcd_with_small_transactions():
    fleet = Fleet(1, allocator_count=1)
    fleet.write_fleet_file()
    fleet.settings = EXTERNAL_ETCD_SETTINGS
    fleet.write_fleet_file()
    start_etcd(fleet, "external", max_operation_count=1023)
    fleet.start("a1")

    assert fleet.processes.pop("a1").wait(60) != 0
    assert "--max-txn-ops=1024" in fleet.read_log("a1")


@pytest.mark.parametrize("field", ["host", "data_host"])
def test_recovery_keeps_an_address_that_is_newer_than_the_allocator(field):
    fleet = Fleet(4, allocator_count=1)
    fleet.write_fleet_file()
    fleet.settings = EXTERNAL_ETCD_SETTINGS
    etcd = start_etcd(fleet, "external")
    fleet.start_all()
    fleet.run_cli("switch", "remove", 4)
    fleet.kill("s4")
    fleet.switches["s4"][field] = "127.77.3.4"
    add_switch(fleet, 4)
    etcd.send_signal(signal.SIGSTOP)
    shutil.copytree(fleet.directory / "external", fleet.directory / "copy")
    etcd.send_signal(signal.SIGCONT)
    fleet.run_cli("alloc", "create")
    etcd.kill()
    etcd.wait()
    fleet.kill("s4")
    # After 2 s without a store, the next start is a cold start.
    time.sleep(4)
    start_etcd(fleet, "copy")
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)

    fleet.run_cli("recover", "--accept-lost-tenant-changes")
    report_exit(fleet, fleet.fleet_path)
    time.sleep(0.5)
    fleet.start("s4")

    check_rack_serves(fleet, "127.77.3.4")


def test_recovery_names_an_unreadable_fleet_file_and_changes_nothing():
    fleet = start_fleet(1)
    profile = fleet.create_tenant("acme")
    save_backup(fleet)
    restore_backup(fleet)
    wait_for_members(fleet)
    fleet.fleet_path.write_text("switches = [")

    error = str(fleet.try_cli("recover").get("error"))

    assert "cannot read its fleet file" in error
    assert "timeout" not in error
    fleet.write_fleet_file()
    fleet.run_cli("recover", "--keep-credentials")
    fleet.run_cli("alloc", "list", profile=profile)
