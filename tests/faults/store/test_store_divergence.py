"""Members whose database or log differs from those of the others."""

import mmap
import re
from base64 import b64decode
from functools import partial

import pytest
from google.protobuf.wrappers_pb2 import UInt64Value
from harness import add_filter_rules, check_promise, poll_until, start_fleet, wait_until
from harness.store import (
    ETCD_CLIENT_PORT,
    append_log_entries,
    call_member,
    copy_disk,
    is_member_up,
    list_allocations,
    list_halt_reasons,
    move_disks_aside,
    poll_for_allocations,
    replace_disk,
    restart_allocators_in_turn,
    run_etcdctl,
    wait_for_members,
)

HEAD_KEY = "cells/0/head"
TENANT_KEY = "capsule/tenants/acme"
# etcd's --snapshot-count, and kMinScannedEntryCount.
SNAPSHOT_ENTRY_COUNT = 5000
SCANNED_ENTRY_COUNT = 50_000
LOG_SEGMENT_MIB = 64


def stop_and_damage_key(fleet, node, key):
    wait_for_members(fleet)
    database = fleet.directory / node / "etcd/member/snap/db"
    wait_until(lambda: key.encode() in database.read_bytes())
    fleet.terminate(node)
    database.write_bytes(database.read_bytes().replace(key.encode(), key[:-1].encode() + b"x"))


def damage_mapped_key(fleet, node, key):
    path = fleet.directory / node / "etcd/member/snap/db"
    wait_until(lambda: key.encode() in path.read_bytes())
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as database:
        for match in re.finditer(key.encode(), database[:]):
            database[match.end() - 1] = ord("x")


def wait_for_checksum_pass(fleet, node):
    checksum_path = fleet.directory / node / "etcd/record-checksums"
    # The second pass has begun after this call.
    for _ in range(2):
        checksum_path.unlink(missing_ok=True)
        poll_until(checksum_path.exists, 10)


def block_store_calls(fleet, node, *members):
    for member in members:
        route = f"ip saddr {fleet.get_ip(node)} ip daddr {fleet.get_ip(member)}"
        add_filter_rules(f"{route} tcp dport {ETCD_CLIENT_PORT} drop")


def read_key(fleet, node, key):
    return wait_until(lambda: run_etcdctl(fleet, node, "get", key))


def read_header(fleet, node):
    return read_key(fleet, node, "/")["header"]


def encode_integer_request(value):
    """Returns a request whose field 1 is `value`."""
    return UInt64Value(value=value).SerializeToString()


def move_raft_leader(fleet, node):
    request = encode_integer_request(read_header(fleet, node)["member_id"])
    method = "Maintenance/MoveLeader"
    wait_until(
        lambda: any(call_member(fleet, other, method, request) for other in fleet.allocators)
    )


def test_member_whose_revision_is_in_the_compacted_history_is_replaced():
    fleet = start_fleet()
    stop_and_damage_key(fleet, "a1", HEAD_KEY)
    # Their transactions fail on the damaged member, whose revision therefore stays behind.
    for index in range(20):
        fleet.run_cli("alloc", "create", f"counter{index}")
    revision = read_header(fleet, "a2")["revision"]

    def compact_history():
        request = encode_integer_request(read_header(fleet, "a2")["revision"])
        return call_member(fleet, "a2", "KV/Compact", request)

    wait_until(compact_history)
    assert run_etcdctl(fleet, "a3", "get", "/", f"--rev={revision - 1}") is None
    fleet.start("a1")
    is_replaced = poll_until((fleet.directory / "a1/etcd.replaced").exists, 40)
    check_promise(is_replaced, "the damaged member stays in the store")
    wait_for_members(fleet)


@pytest.mark.parametrize("is_listed", [False, True], ids=["single_key", "unconfirmed_page"])
def test_damaged_tenant_record_is_not_served(is_listed):
    fleet = start_fleet()
    fleet.create_tenant("acme")
    # Changes the name in both the key and the value.
    stop_and_damage_key(fleet, "a1", "acme")
    # Allocator 1 then reads from its own member, and compares it with no other.
    block_store_calls(fleet, "a1", "a2", "a3")
    fleet.start("a1")
    wait_for_members(fleet)
    api = fleet.connect_api("a1")

    def is_tenant_missing():
        if not is_listed:
            return api.try_call("GetTenant", name="acme", timeout_s=5).code == "NOT_FOUND"
        result = api.try_call("ListTenants", timeout_s=5)
        return result.ok and "acme" not in [tenant.name for tenant in result.value.tenants]

    check_promise(not poll_until(is_tenant_missing, 5), "an existing tenant is reported missing")


def test_member_that_serves_no_client_confirms_no_damaged_record():
    fleet = start_fleet()
    fleet.create_tenant("acme")
    # Its supervisor then finds that it does not serve, and only its hash can confirm a read.
    fleet.kill("a2")
    add_filter_rules(f"ip daddr {fleet.get_ip('a2')} tcp dport {ETCD_CLIENT_PORT} drop")
    fleet.start("a2")
    read_key(fleet, "a2", TENANT_KEY)
    fleet.kill("a3")
    api = fleet.connect_api("a1")
    wait_until(lambda: api.try_call("ListTenants", timeout_s=5).ok)
    damage_mapped_key(fleet, "a1", TENANT_KEY)

    def is_tenant_missing():
        result = api.try_call("ListTenants", timeout_s=2)
        return result.ok and "acme" not in [tenant.name for tenant in result.value.tenants]

    check_promise(not poll_until(is_tenant_missing, 4), "an existing tenant is reported missing")


@pytest.mark.parametrize("has_checksum", [False, True], ids=["recent_record", "after_pass"])
def test_new_member_does_not_copy_a_damaged_database(has_checksum):
    fleet = start_fleet()
    fleet.create_tenant("acme")
    wait_for_members(fleet)
    if has_checksum:
        wait_for_checksum_pass(fleet, "a1")
    append_log_entries(fleet, "a1", SNAPSHOT_ENTRY_COUNT)
    stop_and_damage_key(fleet, "a1", TENANT_KEY)
    block_store_calls(fleet, "a1", "a3")
    fleet.start("a1")
    wait_for_members(fleet)
    fleet.kill("a3")
    fleet.heal_partitions()
    move_raft_leader(fleet, "a1")
    replace_disk(fleet, "a3")
    fleet.start("a3")
    trust_remaining_database(fleet)
    wait_for_members(fleet, "a3")
    check_promise("kvs" in read_key(fleet, "a3", TENANT_KEY), "a majority lacks the tenant")


def test_lagging_member_does_not_copy_a_damaged_database():
    fleet = start_fleet()
    fleet.create_tenant("acme")
    wait_for_members(fleet)
    wait_for_checksum_pass(fleet, "a1")
    fleet.kill("a3")
    append_log_entries(fleet, "a1", 3 * SNAPSHOT_ENTRY_COUNT)
    move_raft_leader(fleet, "a1")
    # Allocator 1 cannot find the damage, which etcd sees through its memory mapping.
    block_store_calls(fleet, "a1", "a2", "a3")
    damage_mapped_key(fleet, "a1", TENANT_KEY)
    fleet.start("a3")
    is_held_back = poll_until(lambda: "could copy the damaged ones" in fleet.read_log("a3"), 40)
    check_promise(is_held_back, "a member may have copied the damaged database")
    fleet.heal_partitions()
    trust_remaining_database(fleet)
    wait_for_members(fleet)
    for node in fleet.allocators:
        check_promise("kvs" in read_key(fleet, node, TENANT_KEY), f"{node} lacks the tenant")


def start_with_etcd_prelude(fleet, node, prelude):
    """Runs the shell commands `prelude` before each start of the member."""
    program = fleet.directory / f"{node}-etcd"
    program.write_text(f'#!/bin/sh\n[ "$1" = --version ] || {{ {prelude}; }}\nexec etcd "$@"\n')
    program.chmod(0o755)
    fleet.start(node, arguments=["--etcd-program", program])


def start_with_damaged_and_empty_member():
    """Returns a fleet after a power loss, in which only the intact allocator 2 is stopped."""
    fleet = start_fleet()
    wait_for_members(fleet)
    append_log_entries(fleet, "a1", 2 * SNAPSHOT_ENTRY_COUNT)
    fleet.create_tenant("acme")
    database = fleet.directory / "a1/etcd/member/snap/db"
    wait_until(lambda: TENANT_KEY.encode() in database.read_bytes())
    # The leader has the newest log.
    move_raft_leader(fleet, "a1")
    fleet.kill("a2", "a3")
    fleet.terminate("a1")
    database.write_bytes(database.read_bytes().replace(b"tenants/acme", b"tenants/acmd"))
    replace_disk(fleet, "a3")
    fleet.start("a1", "a3")
    return fleet


def check_members_have_tenant(fleet):
    for node in ["a3", "a1"]:
        is_up = poll_until(partial(is_member_up, fleet, node), 60)
        check_promise(is_up, f"the member of {node} stays down")
        check_promise("kvs" in read_key(fleet, node, TENANT_KEY), f"{node} lacks the tenant")


def check_member_waits(fleet, node):
    reason = "only a quorum of the other members can verify"
    poll_until(lambda: reason in fleet.read_log(node) or is_member_up(fleet, node), 90)
    check_promise(not is_member_up(fleet, node), f"{node} has copied the database")
    check_promise(reason in fleet.read_log(node), f"{node} waits without a reason")


def restart_with_trust(fleet, node):
    fleet.terminate(node)
    fleet.start(node, arguments=["--trust-data-directory"])


def trust_remaining_database(fleet):
    """Member 1 is damaged and member 3 needs a copy, which leaves only the database of member 2."""
    is_replaced = poll_until((fleet.directory / "a1/etcd.replaced").exists, 60)
    check_promise(is_replaced, "the damaged member stays in the store")
    check_member_waits(fleet, "a3")
    restart_with_trust(fleet, "a3")


def test_empty_member_waits_for_the_intact_one_after_a_power_loss():
    fleet = start_with_damaged_and_empty_member()
    start_with_etcd_prelude(fleet, "a2", "sleep 12")
    trust_remaining_database(fleet)
    check_members_have_tenant(fleet)


def test_empty_member_copies_no_damage_while_the_intact_one_cannot_start():
    fleet = start_with_damaged_and_empty_member()
    repair_marker = fleet.directory / "repaired"
    start_with_etcd_prelude(fleet, "a2", f"[ -e {repair_marker} ] || exit 1")
    check_member_waits(fleet, "a3")
    repair_marker.touch()
    trust_remaining_database(fleet)
    check_members_have_tenant(fleet)


def test_trusting_member_copies_an_intact_database_while_the_third_cannot_start():
    fleet = start_fleet()
    wait_for_members(fleet)
    fleet.create_tenant("acme")
    append_log_entries(fleet, "a1", 2 * SNAPSHOT_ENTRY_COUNT)
    move_raft_leader(fleet, "a1")
    # The checksums are then usually newer than the database file.
    fleet.run_cli("tenant", "suspend", "acme")
    wait_for_checksum_pass(fleet, "a1")
    fleet.kill("a2", "a3")
    fleet.kill("a1")
    replace_disk(fleet, "a3")
    fleet.start("a1", "a3")
    start_with_etcd_prelude(fleet, "a2", "exit 1")
    restart_with_trust(fleet, "a3")
    check_members_have_tenant(fleet)


def test_lagging_member_returns_beside_one_with_a_damaged_head():
    fleet = start_fleet()
    wait_for_members(fleet)
    fleet.terminate("a3")
    append_log_entries(fleet, "a1", 3 * SNAPSHOT_ENTRY_COUNT)
    fleet.run_cli("alloc", "create", "counter")
    fleet.terminate("a1")
    database = fleet.directory / "a1/etcd/member/snap/db"
    database.write_bytes(database.read_bytes().replace(HEAD_KEY.encode(), b"cells/0/heax"))
    fleet.start("a1", "a3")
    trust_remaining_database(fleet)
    wait_for_members(fleet)
    check_promise(poll_for_allocations(fleet, ["counter"]), "the store stays down")


def test_damaged_member_keeps_the_quorum_until_it_can_be_replaced():
    fleet = start_fleet()
    fleet.create_tenant("acme")
    wait_for_members(fleet)
    wait_for_checksum_pass(fleet, "a1")
    fleet.terminate("a3")
    damage_mapped_key(fleet, "a1", TENANT_KEY)
    wait_until(lambda: "fails its checksum" in fleet.read_log("a1"), 60)
    poll_until(lambda: not is_member_up(fleet, "a1"), 5)
    has_quorum = poll_until(lambda: run_etcdctl(fleet, "a2", "del", "x"), 20)
    check_promise(has_quorum, "the store has no quorum")
    fleet.start("a3")
    wait_until((fleet.directory / "a1/etcd.replaced").exists, 60)
    wait_for_members(fleet)


def test_empty_member_that_hangs_before_it_has_a_log_is_restarted():
    fleet = start_fleet()
    wait_for_members(fleet)
    fleet.kill("a3")
    replace_disk(fleet, "a3")
    start_with_etcd_prelude(fleet, "a3", "mkdir first-start && exec sleep 600")
    check_promise(poll_until(lambda: is_member_up(fleet, "a3"), 60), "the member never joins")


def append_past_retained_log(fleet):
    append_log_entries(fleet, "a1", LOG_SEGMENT_MIB, entry_bytes=1 << 20)
    append_log_entries(fleet, "a1", SCANNED_ENTRY_COUNT)


def test_member_behind_the_retained_log_restores_the_quorum():
    fleet = start_fleet()
    wait_for_members(fleet)
    paths = [fleet.directory / node / "etcd/lineage" for node in fleet.allocators]

    def has_complete_lineage():
        entries = read_key(fleet, "a1", "/capsule-lineage").get("kvs")
        return entries and {path.read_bytes() for path in paths} == {b64decode(entries[0]["value"])}

    wait_until(has_complete_lineage)
    fleet.kill("a3")
    fleet.run_cli("alloc", "create", "counter")
    append_past_retained_log(fleet)
    fleet.kill("a1", "a2")
    replace_disk(fleet, "a2")
    fleet.start("a1", "a2")
    fleet.start("a3", arguments=["--trust-data-directory"])
    check_promise(poll_for_allocations(fleet, ["counter"]), "the store has no quorum")


@pytest.mark.long
def test_disk_of_a_fork_older_than_its_log_changes_nothing():
    fleet = start_fleet()
    wait_for_members(fleet)
    for node in fleet.allocators:
        copy_disk(fleet, node, f"{node}.old")
    fleet.run_cli("alloc", "create", "abandoned")
    # Raises the Raft term of this branch above that of the other.
    for _ in range(3):
        restart_allocators_in_turn(fleet)
    append_past_retained_log(fleet)
    move_disks_aside(fleet)
    for node in fleet.allocators:
        (fleet.directory / f"{node}.old").rename(fleet.directory / node)
    fleet.start(*fleet.allocators)
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    wait_for_members(fleet)
    fleet.run_cli("recover")
    fleet.run_cli("alloc", "create", "recovered")

    fleet.kill(*fleet.allocators)
    replace_disk(fleet, "a1", "a1.aside")
    fleet.start(*fleet.allocators)
    names = poll_until(lambda: list(list_allocations(fleet)), 20)
    check_promise(names == ["recovered"], f"the allocations are {names}")
