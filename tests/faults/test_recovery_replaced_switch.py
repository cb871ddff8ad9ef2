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
    known_bug,
    make_spec,
    poll_until,
    start_fleet,
    start_process,
    wait_until,
)
from harness.network import add_nft_rules
from harness.store import list_halt_reasons, restore_backup, save_backup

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


def check_rack_serves(fleet, expected_ip):
    api, spec = fleet.connect_api(), make_spec(racks={"allowed_racks": [RACK]})
    is_created = poll_until(lambda: api.try_call("CreateAllocation", spec=spec).ok, 15)
    check_promise(is_created, f"rack {RACK} has no switch that takes allocations")
    record = api.list_allocations()[0]
    check_promise(record.switch_address == f"{expected_ip}:7410", record.switch_address)
    capsule.Channel().call(fleet.connect_client().open_allocation(record.id), INCREMENT)
    fleet.run_cli("verify")


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "started_later"])
def test_recovery_registers_the_new_data_address(is_running):
    fleet = remove_switch_after_backup()
    fleet.switches["s4"]["data_host"] = "127.77.3.4"
    add_switch(fleet, 4)
    stopped_nodes = [] if is_running else ["s4"]
    fleet.kill(*stopped_nodes)

    restore_backup(fleet)
    fleet.run_cli("recover")
    fleet.start(*stopped_nodes)

    check_rack_serves(fleet, "127.77.3.4")


def test_recovery_keeps_the_address_of_a_switch_behind_a_nat():
    fleet = start_fleet(4)
    rule = f"ip daddr 127.77.3.4 dnat to {fleet.get_ip('s4')}"
    add_nft_rules("nat", "type nat hook output priority -100", [rule])
    fleet.run_cli("switch", "remove", 4)
    options = ["--data-address", "127.77.3.4:7410", "--node-address", f"{fleet.get_ip('s4')}:7411"]
    fleet.run_cli("switch", "add", 4, "--rack", RACK, *options)
    fleet.wait_until_ready()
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
        fleet.run_program("capsule-switch", "--fleet", old_fleet_path, "--id", 4, "--report-exit")
    else:
        wait_reason = wait_until(lambda: fleet.list_cells()[0]["wait_reason"])
        fleet.run_cli("switch", "remove", 4, "--force")

    check_rack_serves(fleet, ip)
    assert is_exit_reported or "switch 4 at 127.77.2.4:7411" in wait_reason


@known_bug("B344")
def test_recovery_registers_the_replacement_of_a_switch_that_still_runs():
    fleet = start_fleet(4)
    save_backup(fleet)
    fleet.run_cli("switch", "remove", 4)
    fleet.processes["predecessor"] = fleet.processes.pop("s4")
    fleet.ips["s4"] = "127.77.2.44"
    add_switch(fleet, 4)

    restore_backup(fleet)
    fleet.run_cli("recover")

    check_rack_serves(fleet, "127.77.2.44")


def start_etcd(fleet, data_directory):
    return start_process(
        "etcd",
        f"--data-dir={data_directory}",
        f"--listen-client-urls=https://{ETCD_ADDRESS}",
        f"--advertise-client-urls=https://{ETCD_ADDRESS}",
        f"--cert-file={ETCD_SECRET}.pem",
        f"--key-file={ETCD_SECRET}.key",
        cwd=fleet.directory,
        stderr=subprocess.DEVNULL,
    )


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

    fleet.run_cli("recover")
    fleet.run_program("capsule-switch", "--fleet", fleet.fleet_path, "--id", 4, "--report-exit")
    time.sleep(0.5)
    fleet.start("s4")

    check_rack_serves(fleet, "127.77.3.4")
