"""Allocators that return with the disk of another store, no disk, or at another address."""

import re
import shutil
import socket
import subprocess

import pytest
from harness import (
    Fleet,
    add_filter_rules,
    check_promise,
    poll_until,
    start_fleet,
    start_process,
    wait_until,
)
from harness.store import (
    ETCD_CLIENT_PORT,
    ETCD_PEER_PORT,
    append_log_entries,
    copy_disk,
    is_ready,
    list_halt_reasons,
    move_disks_aside,
    poll_for_allocations,
    replace_disk,
    restart_allocators_in_turn,
    restore_backup,
    save_backup,
    wait_for_members,
)

# Gives every store the same cluster and member IDs, as releases up to 0.2.0 did.
ETCD_WITHOUT_TOKEN = """#!/bin/bash
rm -f etcd/cluster-token
exec {etcd} "${{@/#--initial-cluster-token=*/--initial-cluster-token=etcd-cluster}}"
"""


def start_complete_fleet():
    fleet = start_fleet()
    wait_for_members(fleet)
    return fleet


@pytest.mark.parametrize("has_token", [True, False], ids=["new_store", "earlier_release"])
@pytest.mark.parametrize("has_quorum", [True, False], ids=["running", "cold_start"])
def test_disk_from_before_a_restore_changes_nothing(has_token, has_quorum, tmp_path, monkeypatch):
    if not has_token:
        (tmp_path / "etcd").write_text(ETCD_WITHOUT_TOKEN.format(etcd=shutil.which("etcd")))
        (tmp_path / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    fleet = start_complete_fleet()
    fleet.run_cli("alloc", "create", "saved")
    save_backup(fleet)
    # Raises the Raft term of the old disks above that of the restored store.
    for _ in range(3):
        restart_allocators_in_turn(fleet)
    restore_backup(fleet)
    fleet.run_cli("recover")
    fleet.run_cli("alloc", "create", "later")
    wait_for_members(fleet)

    nodes = ["a3"] if has_quorum else fleet.allocators
    fleet.kill(*nodes)
    replace_disk(fleet, "a3", "a3.aside")
    fleet.start(*nodes)
    is_replaced = poll_until((fleet.directory / "a3/etcd.replaced").exists, 30)
    check_promise(is_replaced, "the old disk joined the restored store")
    wait_for_members(fleet)
    fleet.kill("a1")
    check_promise(poll_for_allocations(fleet, ["saved", "later"]), "an allocation is gone")


def test_store_of_two_voters_survives_a_lost_disk():
    fleet = start_complete_fleet()
    fleet.kill(*fleet.allocators)
    fleet.start("a1", "a2", arguments=["--trust-data-directory"])
    wait_for_members(fleet, "a1", "a2")
    fleet.run_cli("alloc", "create", "counter")
    fleet.kill("a2")
    replace_disk(fleet, "a2")
    fleet.start("a2", "a3")
    check_promise(poll_for_allocations(fleet, ["counter"]), "the store has no quorum")
    wait_for_members(fleet)


def halt_without_newest_disk():
    """Only the stopped allocator 1 has the allocation "late"."""
    fleet = start_complete_fleet()
    fleet.run_cli("alloc", "create", "early")
    copy_disk(fleet, "a2", "old")
    fleet.kill("a3")
    fleet.run_cli("alloc", "create", "late")
    fleet.kill("a1", "a2")
    replace_disk(fleet, "a2", "old")
    fleet.start("a2", "a3", arguments=["--trust-data-directory"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    return fleet


@pytest.mark.parametrize("restarted_nodes", [[], ["a2", "a3"]], ids=["running", "cold_start"])
def test_newest_disk_ends_a_halt(restarted_nodes):
    fleet = halt_without_newest_disk()
    fleet.kill(*restarted_nodes)
    fleet.start("a1", *restarted_nodes)
    check_promise(poll_for_allocations(fleet, ["early", "late"]), "the newest disk was not used")
    assert fleet.run_cli("alloc", "show", "late")["epoch"] == 1
    wait_for_members(fleet)


def test_newest_disk_ends_the_halt_of_an_empty_store():
    fleet = start_complete_fleet()
    fleet.kill("a3")
    fleet.run_cli("alloc", "create", "counter")
    move_disks_aside(fleet)
    fleet.start(*fleet.allocators)
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    wait_for_members(fleet)
    fleet.kill("a1")
    replace_disk(fleet, "a1", "a1.aside")
    fleet.start("a1")
    check_promise(poll_for_allocations(fleet, ["counter"]), "the newest disk was not used")


def test_abandoned_disk_does_not_undo_a_recovery():
    fleet = halt_without_newest_disk()
    fleet.run_cli("recover")
    fleet.run_cli("alloc", "create", "recovered")
    fleet.kill("a2", "a3")
    fleet.start(*fleet.allocators)
    wait_for_members(fleet)
    check_promise(poll_for_allocations(fleet, ["early", "recovered"]), "the recovery was undone")


def start_at_address(fleet, node, ip):
    fleet.ips[node] = ip
    fleet.write_fleet_file()
    fleet.start(node)


def test_abandoned_replacement_blocks_no_later_one():
    fleet = start_complete_fleet()
    fleet.kill("a3")
    replace_disk(fleet, "a3")
    with socket.create_server(("127.77.1.12", ETCD_PEER_PORT)):
        start_at_address(fleet, "a3", "127.77.1.12")
        wait_until(lambda: "etcd exited" in fleet.read_log("a3"))
        fleet.kill("a3")
    replace_disk(fleet, "a3")
    start_at_address(fleet, "a3", "127.77.1.13")
    check_promise(poll_until(lambda: is_ready(fleet, "a3"), 40), "the replacement did not join")


@pytest.mark.parametrize("has_disk", [True, False], ids=["old_disk", "empty_disk"])
def test_replaced_host_leaves_its_successor_alone(has_disk):
    fleet = start_complete_fleet()
    fleet.kill("a3")
    old_directory = fleet.directory / "old"
    shutil.copytree(fleet.directory / "secrets", old_directory / "secrets")
    shutil.copy(fleet.fleet_path, old_directory)
    (fleet.directory / "a3").rename(old_directory / ("data" if has_disk else "unused"))
    start_at_address(fleet, "a3", "127.77.1.13")
    restart_allocators_in_turn(fleet, "a1", "a2")

    old_host = start_process(
        fleet.binary_directory / "capsule-allocator",
        *["--fleet", "fleet.toml", "--id", 3, "--data-directory", "data"],
        cwd=old_directory,
        stderr=subprocess.STDOUT,
    )
    replaced_directory = fleet.directory / "a3/etcd.replaced"
    wait_until(lambda: old_host.poll() is not None or replaced_directory.exists())
    check_promise(not replaced_directory.exists(), "the successor was removed from the store")
    assert "was replaced by the host at https://127.77.1.13" in old_host.stdout.read()
    wait_for_members(fleet)


def test_voter_restarts_while_another_member_is_a_learner():
    fleet = start_complete_fleet()
    fleet.run_cli("alloc", "create", "counter")
    fleet.kill("a3")
    replace_disk(fleet, "a3")
    # Without its own client port, the allocator cannot promote its member.
    add_filter_rules(f"ip daddr {fleet.get_ip('a3')} tcp dport {ETCD_CLIENT_PORT} drop")
    fleet.start("a3")
    wait_until((fleet.directory / "a3/etcd/member/wal").exists)
    fleet.run_cli("alloc", "create", "second")
    # The logs of allocator 2 and of the learner both fall behind.
    copy_disk(fleet, "a2", "old")
    for field in ("saddr", "daddr"):
        add_filter_rules(f"ip {field} {fleet.get_ip('a3')} tcp dport {ETCD_PEER_PORT} drop")
    fleet.run_cli("alloc", "delete", "second")
    fleet.kill("a2")
    replace_disk(fleet, "a2", "old")
    fleet.start("a2")
    check_promise(poll_for_allocations(fleet, ["counter"]), "the store has no quorum")


def disconnect_members(fleet, *nodes):
    """Resets connections, so that none delivers its queued Raft messages after the fault."""
    ips = "{" + ",".join(map(fleet.get_ip, nodes)) + "}"
    for field in ("sport", "dport"):
        match = f"ip saddr {ips} ip daddr {ips} tcp {field} {ETCD_PEER_PORT}"
        add_filter_rules(f"{match} tcp flags & rst == 0 reject with tcp reset")


def test_empty_member_stays_back_while_the_newest_one_replays_its_log():
    fleet = start_complete_fleet()
    # Until it has replayed these entries, a member lists the first ID of allocator 3.
    append_log_entries(fleet, "a1", 3000)
    fleet.kill("a3")
    replace_disk(fleet, "a3")
    fleet.start("a3")
    wait_for_members(fleet)
    fleet.run_cli("alloc", "create", "early")
    for node in ("a1", "a2"):
        disconnect_members(fleet, node, "a3")
    fleet.run_cli("alloc", "create", "late")
    fleet.kill("a1", "a2")
    replace_disk(fleet, "a2")
    fleet.heal_partitions()
    disconnect_members(fleet, "a1", "a3")

    def count_starts(node):
        return fleet.read_log(node).count("starting the etcd member")

    fleet.start("a2")
    initial_count = count_starts("a2")
    for _ in range(8):
        previous_count = count_starts("a1")
        fleet.start("a1")
        wait_until(lambda count=previous_count: count_starts("a1") > count)
        has_started = poll_until(lambda: count_starts("a2") > initial_count, 1)
        check_promise(not has_started, "two members that lack a write run as a majority")
        fleet.kill("a1")
    fleet.heal_partitions()
    fleet.start("a1")
    wait_for_members(fleet)
    check_promise(poll_for_allocations(fleet, ["early", "late"]), "an allocation is gone")


def test_member_with_a_damaged_record_is_outvoted_and_replaced():
    fleet = start_complete_fleet()
    key = b"allocations/" + fleet.run_cli("alloc", "create", "counter")["id"].encode()
    database = fleet.directory / "a1/etcd/member/snap/db"
    wait_until(lambda: key in database.read_bytes())
    fleet.terminate("a1")
    database.write_bytes(database.read_bytes().replace(key, b"c" + key[1:]))
    # A backup reads from this member, whose allocator can compare it with only one other.
    route = f"ip saddr {fleet.get_ip('a1')} ip daddr {fleet.get_ip('a3')}"
    add_filter_rules(f"{route} tcp dport {ETCD_CLIENT_PORT} drop")
    fleet.start("a1")
    wait_for_members(fleet)
    save_backup(fleet)
    is_intact = key in (fleet.directory / "ledger.backup").read_bytes()
    check_promise(is_intact, "the backup has the damaged record")
    assert not (fleet.directory / "a1/etcd.replaced").exists()
    fleet.heal_partitions()
    wait_until((fleet.directory / "a1/etcd.replaced").exists, 60)
    wait_for_members(fleet)
    assert fleet.run_cli("alloc", "show", "counter")["epoch"] == 1


def test_member_with_a_damaged_head_acknowledges_nothing_alone():
    fleet = start_complete_fleet()
    database = fleet.directory / "a1/etcd/member/snap/db"
    wait_until(lambda: b"cells/0/head" in database.read_bytes())
    fleet.terminate("a2", "a3")
    fleet.terminate("a1")
    # Raises LedgerHead.term, so that a campaign from this head succeeds on this member only.
    contents, count = re.subn(
        rb"(cells/0/head.{6,16}?\x2a.\x08\x02\x10)[\x01-\x3f]",
        lambda match: match[1] + b"\x7f",
        database.read_bytes(),
        flags=re.DOTALL,
    )
    assert count
    database.write_bytes(contents)
    fleet.start(*fleet.allocators)
    fleet.run_cli("alloc", "create", "counter")
    fleet.kill("a1")
    replace_disk(fleet, "a1")
    fleet.start("a1")
    check_promise(poll_for_allocations(fleet, ["counter"]), "only one member had the allocation")


def test_members_ignore_a_web_proxy(monkeypatch):
    fleet = Fleet(1)
    # Go uses no proxy for a loopback address.
    fleet.ip_prefix = "10.50"
    subprocess.run(["ip", "address", "add", "10.50.0.1/16", "dev", "lo"], check=True)
    with socket.create_server(("127.0.0.1", 0)) as silent_proxy:
        for name in ("https_proxy", "HTTPS_PROXY"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{silent_proxy.getsockname()[1]}")
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.setenv(name, "example.com")
        fleet.start_all()
        assert fleet.run_cli("alloc", "create")["state"] == "serving"


def test_allocator_that_reads_a_long_log_is_not_taken_for_absent():
    fleet = start_fleet()
    wait_for_members(fleet)
    append_log_entries(fleet, "a1", 120, entry_bytes=1 << 20)
    fleet.kill("a2", "a3")
    replace_disk(fleet, "a3")
    fleet.start("a2", "a3")

    wait_for_members(fleet)

    logs = fleet.read_log("a2") + fleet.read_log("a3")
    check_promise(
        not re.search("allocator 1 (or . )?does not answer", logs), "a report was dropped"
    )
