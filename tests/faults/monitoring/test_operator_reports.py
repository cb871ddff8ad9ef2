"""Health checks and metrics describe the fleet as it is."""

import re
import time

from harness import (
    add_filter_rules,
    check_promise,
    poll_until,
    run_in_background,
    start_fleet,
    wait_until,
)
from harness.store import poll_for_allocations, restore_backup


def test_allocator_is_not_ready_while_its_etcd_member_is_cut_off():
    fleet = start_fleet()
    wait_until(lambda: fleet.fetch_http("a3", "/readyz")[0] == 200)

    ip = fleet.get_ip("a3")
    add_filter_rules(f"ip daddr {ip} tcp dport 7404 drop", f"ip saddr {ip} tcp dport 7404 drop")

    is_unready = poll_until(lambda: fleet.fetch_http("a3", "/readyz")[0] == 503, 12)
    check_promise(is_unready, "/readyz is 200 after 12 s without etcd peer traffic")
    wait_until(lambda: "capsule_store_member_up 0" in fleet.fetch_http("a3", "/metrics")[1])


def save_backup(fleet):
    result = fleet.run_program("capsule-allocator", "--fleet", "fleet.toml", "--backup", "backup")
    assert result.returncode == 0, result.stderr


def start_recovered_fleet():
    """Returns a fleet with one allocation, which was restored from the file "backup"."""
    fleet = start_fleet()
    allocation = fleet.connect_api().create_allocation()
    save_backup(fleet)
    fleet.kill(*fleet.allocators)
    for node in fleet.allocators:
        (fleet.directory / node).rename(fleet.directory / f"{node}.old")
    fleet.start(*fleet.allocators, arguments=["--restore", "backup"])
    wait_until(lambda: any(cell["halt_reason"] for cell in fleet.list_cells()))
    fleet.run_cli("recover")
    wait_until(lambda: fleet.connect_api().get_state(allocation.id) == "SERVING")
    return fleet


def test_completed_restore_ignores_a_replaced_backup_file():
    fleet = start_recovered_fleet()
    save_backup(fleet)
    fleet.kill("a3")

    fleet.start("a3", arguments=["--restore", "backup"])

    process = fleet.processes["a3"]
    wait_until(lambda: process.poll() is not None or fleet.fetch_http("a3", "/readyz")[0] == 200)
    check_promise(process.poll() is None, f"the allocator exited: {fleet.read_log('a3')[-200:]}")


def test_recovery_counts_as_one_loss():
    fleet = start_recovered_fleet()

    def read_loss_count():
        metrics = fleet.fetch_http("a1", "/metrics")[1]
        match = re.search(r"(?m)^capsule_allocation_losses_total\S* (\S+)", metrics)
        return match and float(match[1])

    loss_count = wait_until(read_loss_count)
    check_promise(loss_count == 1, f"capsule_allocation_losses_total is {loss_count:.0f}")


def test_recovery_outlasts_the_default_timeout_of_other_commands():
    fleet = start_fleet()
    save_backup(fleet)
    restore_backup(fleet, "backup")

    # The pause stands for the replay of thousands of tenant changes.
    fleet.pause(*fleet.allocators)
    command = run_in_background(fleet.run_program, "capsule", "--profile", fleet.profile, "recover")
    time.sleep(12)
    fleet.resume(*fleet.allocators)

    check_promise(command.result().returncode == 0, command.result().stderr)
    assert "recovered cells 0" in command.result().stdout


def test_verify_reports_a_switch_that_blocks_a_recovery():
    fleet = start_fleet(4, allocator_count=1)
    fleet.run_cli("alloc", "create", "counts", "--rack", 3)
    save_backup(fleet)
    fleet.partition(["s4"], ["a1"])
    restore_backup(fleet, "backup")
    fleet.run_cli("recover", "--accept-lost-tenant-changes")

    def get_states():
        return [switch["state"] for switch in fleet.run_cli("switch", "list")["switches"]]

    wait_until(lambda: get_states()[3] != "up")
    problems = list(fleet.connect_api().call("VerifyFleet").problems)
    check_promise(any("the recovery needs" in text for text in problems), f"problems: {problems}")
    fleet.heal_partitions()
    assert poll_for_allocations(fleet, ["counts"])
    assert not fleet.connect_api().call("VerifyFleet").problems
