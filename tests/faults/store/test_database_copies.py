"""A copied database votes only after a majority, or the operator, has accepted it."""

import mmap
import os
import signal
import struct
from functools import partial
from pathlib import Path

import pytest
from harness import check_promise, known_bug, poll_until, start_fleet, wait_until
from harness.store import (
    append_log_entries,
    call_member,
    is_member_up,
    replace_disk,
    wait_for_members,
)
from store.test_store_divergence import (
    SNAPSHOT_ENTRY_COUNT,
    TENANT_KEY,
    block_store_calls,
    check_member_waits,
    check_members_have_tenant,
    damage_mapped_key,
    move_raft_leader,
    restart_with_trust,
    start_with_etcd_prelude,
    wait_for_checksum_pass,
)
from store.test_store_members import disconnect_members


def start_with_checksums():
    fleet = start_fleet()
    fleet.create_tenant("acme")
    wait_for_members(fleet)
    append_log_entries(fleet, "a1", 10_000)
    wait_for_checksum_pass(fleet, "a1")
    return fleet


def start_on_empty_disks(fleet, *nodes):
    for node in nodes:
        replace_disk(fleet, node)
    fleet.start(*nodes)


def remove_record(fleet, node, key):
    """Removes each element with `key` from the leaf pages of a stopped member's bbolt file."""
    path = fleet.directory / node / "etcd/member/snap/db"
    data = bytearray(path.read_bytes())
    removed_count = 0
    for page in range(0, len(data), mmap.PAGESIZE):
        page_id, flags, count = struct.unpack_from("<QHH", data, page)
        if page_id != page // mmap.PAGESIZE or flags != 2:
            continue
        kept_count = 0
        for index in range(count):
            offset = page + 16 + 16 * index
            flags, distance, key_bytes, value_bytes = struct.unpack_from("<4I", data, offset)
            if data[offset + distance + key_bytes + 2 :][:value_bytes].startswith(key.encode()):
                removed_count += 1
                continue
            target = page + 16 + 16 * kept_count
            distance += offset - target
            struct.pack_into("<4I", data, target, flags, distance, key_bytes, value_bytes)
            kept_count += 1
        struct.pack_into("<H", data, page + 10, kept_count)
    assert removed_count > 0
    path.write_bytes(data)


@pytest.mark.parametrize("trusting_node", ["a2", "a3"])
def test_sole_database_is_copied_only_with_the_trust_option(trusting_node):
    fleet = start_with_checksums()
    fleet.kill("a2", "a3")
    start_on_empty_disks(fleet, "a2", "a3")
    check_member_waits(fleet, "a2")
    check_member_waits(fleet, "a3")

    restart_with_trust(fleet, trusting_node)

    check_members_have_tenant(fleet)
    wait_for_members(fleet)


def change_key(fleet, node, key):
    path = fleet.directory / node / "etcd/member/snap/db"
    assert key.encode() in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(key.encode(), key[:-1].encode() + b"x"))


@pytest.mark.parametrize("damage_record", [change_key, remove_record])
def test_damage_that_neither_log_nor_checksums_show_is_not_copied(damage_record):
    fleet = start_fleet()
    wait_for_members(fleet)
    fleet.kill("a1")
    fleet.create_tenant("acme")
    append_log_entries(fleet, "a2", 11_000)
    # It gets the tenant in a copy of the database.
    fleet.start("a1")
    wait_for_members(fleet)
    fleet.kill("a2")
    append_log_entries(fleet, "a1", 6000)
    fleet.kill("a3")
    fleet.terminate("a1")
    (fleet.directory / "a1/etcd/record-checksums").write_bytes(b"")
    damage_record(fleet, "a1", TENANT_KEY)

    fleet.start("a1", "a2")
    start_on_empty_disks(fleet, "a3")

    check_member_waits(fleet, "a2")
    check_member_waits(fleet, "a3")


def check_damaged_copy_is_rejected(fleet):
    # The allocator has stopped its member, and holds back the next start.
    is_rejected = poll_until(lambda: "could copy the damaged ones" in fleet.read_log("a3"), 40)
    check_promise(is_rejected, "a member keeps its copy of a damaged database")
    fleet.heal_partitions()
    wait_until((fleet.directory / "a1/etcd.replaced").exists, 60)


def make_unchecked_leader(fleet):
    """Allocator 1 cannot find damage in the database of its member, which leads."""
    move_raft_leader(fleet, "a1")
    block_store_calls(fleet, "a1", "a2", "a3")
    # Whichever member leads later, only that one can send its database to member 3.
    disconnect_members(fleet, "a2", "a3")


def test_damage_between_the_comparison_and_the_copy_gets_no_vote():
    fleet = start_with_checksums()
    make_unchecked_leader(fleet)
    fleet.kill("a3")
    replace_disk(fleet, "a3")
    prelude = "touch ../starting; until [ -e ../damaged ]; do sleep 0.1; done"
    start_with_etcd_prelude(fleet, "a3", prelude.replace("..", str(fleet.directory)))
    wait_until((fleet.directory / "starting").exists, 60)
    damage_mapped_key(fleet, "a1", TENANT_KEY)
    move_raft_leader(fleet, "a1")
    (fleet.directory / "damaged").touch()

    check_damaged_copy_is_rejected(fleet)

    check_promise("now votes" not in fleet.read_log("a3"), "the copy has had a vote")


def start_with_paused_member():
    """Member 3 lacks the tenant, and more entries than the others retain."""
    fleet = start_fleet()
    wait_for_members(fleet)
    move_raft_leader(fleet, "a1")
    fleet.pause("a3")
    # Unlike the former leader, a new one queues no entries for a member that has not answered it.
    move_raft_leader(fleet, "a2")
    fleet.create_tenant("acme")
    append_log_entries(fleet, "a2", 3 * SNAPSHOT_ENTRY_COUNT)
    return fleet


def test_running_member_that_receives_a_damaged_database_stops():
    fleet = start_with_paused_member()
    make_unchecked_leader(fleet)
    damage_mapped_key(fleet, "a1", TENANT_KEY)
    move_raft_leader(fleet, "a1")
    fleet.resume("a3")

    check_damaged_copy_is_rejected(fleet)


def test_running_member_gets_an_intact_copy_as_a_learner():
    fleet = start_with_paused_member()
    fleet.resume("a3")

    wait_until(lambda: "now votes" in fleet.read_log("a3"), 60)

    assert "has verified the copy" in fleet.read_log("a3")
    check_members_have_tenant(fleet)


def test_running_voter_installs_no_copy_while_its_allocator_is_paused():
    fleet = start_with_paused_member()
    snapshot_directory = fleet.directory / "a3/etcd/member/snap"
    inode = (snapshot_directory / "db").stat().st_ino
    # Only etcd resumes, so its allocator can neither see the copy nor stop the member.
    for path in Path(f"/proc/{fleet.processes['a3'].pid}/task").glob("*/children"):
        for pid in path.read_text().split():
            os.kill(int(pid), signal.SIGCONT)

    def is_installed():
        return (snapshot_directory / "db").stat().st_ino != inode

    wait_until(lambda: is_installed() or any(snapshot_directory.glob("tmp*")), 60)
    check_promise(not poll_until(is_installed, 2), "a voter has an unverified copy")
    fleet.kill("a3")
    fleet.start("a3")

    wait_for_members(fleet)

    check_promise("has verified the copy" in fleet.read_log("a3"), "an unverified copy votes")


def test_sole_member_does_not_take_a_defragmented_database_for_a_copy():
    fleet = start_fleet(allocator_count=1)
    wait_for_members(fleet)
    append_log_entries(fleet, "a1", 2 * SNAPSHOT_ENTRY_COUNT)
    assert call_member(fleet, "a1", "Maintenance/Defragment", b"")
    fleet.terminate("a1")
    fleet.start("a1")

    is_up = poll_until(partial(is_member_up, fleet, "a1"), 30)

    check_promise(is_up, "the only member waits for the operator")


@known_bug("B294")
def test_lagging_member_restores_the_quorum_of_two_that_are_cut_apart():
    fleet = start_with_checksums()
    fleet.kill("a3")
    append_log_entries(fleet, "a1", 3 * SNAPSHOT_ENTRY_COUNT)
    fleet.partition(["a1"], ["a2"])
    fleet.start("a3")
    is_up = poll_until(partial(is_member_up, fleet, "a3"), 20)
    if not is_up:
        log = fleet.read_log("a3")
        assert "needs a copy of the database" in log, log
        fleet.heal_partitions()
        wait_for_members(fleet)
    check_promise(is_up, "the store stays down until the partition ends")
