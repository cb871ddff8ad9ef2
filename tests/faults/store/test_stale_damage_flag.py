"""When a member may copy a database that no quorum can compare."""

import mmap
import struct
from functools import partial

import pytest
from harness import check_promise, known_bug, poll_until, start_fleet, wait_until
from harness.store import append_log_entries, is_member_up, replace_disk, wait_for_members
from store.test_store_divergence import (
    SNAPSHOT_ENTRY_COUNT,
    TENANT_KEY,
    check_members_have_tenant,
    damage_mapped_key,
    move_raft_leader,
    read_key,
    start_with_etcd_prelude,
    wait_for_checksum_pass,
)

DAMAGE_REASON = "allocator 1 has a damaged record"
UNVERIFIED_REASON = "allocator 1 has not verified the database"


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


def check_member_waits(fleet, node, reason):
    poll_until(lambda: reason in fleet.read_log(node) or is_member_up(fleet, node), 90)
    check_promise(not is_member_up(fleet, node), f"{node} has copied the database")
    check_promise(reason in fleet.read_log(node), f"{node} waits without a reason")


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


def test_confirmed_database_is_copied():
    fleet = start_with_checksums()
    fleet.kill("a1")
    # The database stays intact.
    path = fleet.directory / "a1/etcd/record-checksums"
    data = path.read_bytes()
    path.write_bytes(data[:16] + bytes(len(data) - 24) + data[-8:])
    fleet.start("a1")
    wait_for_members(fleet)
    wait_for_checksum_pass(fleet, "a1")
    fleet.kill("a2", "a3")
    start_on_empty_disks(fleet, "a2", "a3")
    is_up = poll_until(partial(is_member_up, fleet, "a3"), 25)
    check_promise(is_up, "the store stays down: " + fleet.read_log("a3")[-400:])


def test_torn_checksum_file_does_not_mark_the_database_as_damaged():
    fleet = start_with_checksums()
    move_raft_leader(fleet, "a1")
    fleet.kill(*fleet.allocators)
    path = fleet.directory / "a1/etcd/record-checksums"
    data = path.read_bytes()
    path.write_bytes(data[:8] + bytes(8) + data[16:])
    fleet.start("a1")
    start_on_empty_disks(fleet, "a2", "a3")
    check_members_have_tenant(fleet)


def test_damage_that_the_other_members_disprove_is_forgotten():
    fleet = start_with_checksums()
    fleet.terminate("a1")
    path = fleet.directory / "a1/etcd/member/snap/db"
    path.write_bytes(path.read_bytes().replace(b"tenants/acme", b"tenants/acmd"))
    # Only the supervisor's read of the file sees the damage.
    repair = f"LC_ALL=C sed -i s,tenants/acmd,tenants/acme,g {path}"
    start_with_etcd_prelude(fleet, "a1", repair)
    wait_for_members(fleet)
    wait_for_checksum_pass(fleet, "a1")
    fleet.kill("a2", "a3")
    start_on_empty_disks(fleet, "a2", "a3")
    check_members_have_tenant(fleet)


@pytest.mark.parametrize("is_compared", [True, False], ids=["compared", "after_quorum_loss"])
def test_damage_of_a_running_member_is_not_copied(is_compared):
    fleet = start_with_checksums()
    fleet.pause("a1")
    fleet.kill(*(["a3"] if is_compared else ["a2", "a3"]))
    damage_mapped_key(fleet, "a1", TENANT_KEY)
    fleet.resume("a1")
    if is_compared:
        wait_until(lambda: "fails its checksum" in fleet.read_log("a1"), 60)
        fleet.kill("a2")
    start_on_empty_disks(fleet, "a2", "a3")
    check_member_waits(fleet, "a3", DAMAGE_REASON if is_compared else UNVERIFIED_REASON)


@pytest.mark.parametrize("has_checksum", [True, False], ids=["after_pass", "recent_record"])
def test_lagging_member_does_not_copy_a_database_that_lacks_a_record(has_checksum):
    fleet = start_fleet()
    wait_for_members(fleet)
    wait_for_checksum_pass(fleet, "a1")
    checksum_path = fleet.directory / "a1/etcd/record-checksums"
    earlier_checksums = wait_until(checksum_path.read_bytes)
    fleet.kill("a3")
    fleet.create_tenant("acme")
    append_log_entries(fleet, "a1", 3 * SNAPSHOT_ENTRY_COUNT)
    wait_for_checksum_pass(fleet, "a1")
    move_raft_leader(fleet, "a1")
    fleet.kill("a2")
    fleet.terminate("a1")
    remove_record(fleet, "a1", TENANT_KEY)
    if not has_checksum:
        checksum_path.write_bytes(earlier_checksums)
    fleet.start("a1", "a3")
    repair_marker = fleet.directory / "repaired"
    start_with_etcd_prelude(fleet, "a2", f"[ -e {repair_marker} ] || exit 1")
    check_member_waits(fleet, "a3", UNVERIFIED_REASON)

    fleet.terminate("a3")
    fleet.start("a3", arguments=["--trust-data-directory"])
    check_promise(poll_until(partial(is_member_up, fleet, "a3"), 60), "the option has no effect")


def stop_with_log_gap_after_checksums(tenant_time, has_checksums=True):
    """Stops a fleet in which a1 has caught up by snapshot and has completed no pass since.

    The tenant is created "before_pass", "in_gap" or "after_gap". a2 lags by a snapshot interval.
    """
    fleet = start_fleet()
    wait_for_members(fleet)

    def create_tenant_at(time):
        if time == tenant_time:
            fleet.create_tenant("acme")

    create_tenant_at("before_pass")
    wait_for_checksum_pass(fleet, "a1")
    checksum_path = fleet.directory / "a1/etcd/record-checksums"
    earlier_checksums = wait_until(checksum_path.read_bytes)
    fleet.kill("a1")
    create_tenant_at("in_gap")
    append_log_entries(fleet, "a2", 11_000)
    fleet.start("a1")
    wait_for_members(fleet)
    create_tenant_at("after_gap")
    fleet.kill("a2")
    append_log_entries(fleet, "a1", 6000)
    fleet.kill("a3")
    fleet.terminate("a1")
    checksum_path.write_bytes(earlier_checksums if has_checksums else b"")
    return fleet


def damage_tenant_and_start(fleet):
    path = fleet.directory / "a1/etcd/member/snap/db"
    assert b"tenants/acme" in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(b"tenants/acme", b"tenants/acmd"))
    fleet.start("a1", "a2")
    start_on_empty_disks(fleet, "a3")


@pytest.mark.parametrize("has_checksums", [True, False], ids=["old_checksums", "no_checksums"])
def test_intact_database_with_a_log_gap_is_copied(has_checksums):
    fleet = stop_with_log_gap_after_checksums("in_gap", has_checksums)
    fleet.start("a1", "a2")
    start_on_empty_disks(fleet, "a3")
    check_promise(poll_until(partial(is_member_up, fleet, "a2"), 45), "the store stays down")
    check_members_have_tenant(fleet)


@pytest.mark.parametrize(
    ("tenant_time", "reason"),
    [("before_pass", DAMAGE_REASON), ("after_gap", UNVERIFIED_REASON)],
    ids=["before_pass", "after_gap"],
)
def test_damage_outside_a_log_gap_is_not_copied(tenant_time, reason):
    fleet = stop_with_log_gap_after_checksums(tenant_time)
    damage_tenant_and_start(fleet)
    check_member_waits(fleet, "a2", reason)
    check_member_waits(fleet, "a3", reason)


@known_bug("B264")
def test_damage_inside_a_log_gap_is_not_copied():
    fleet = stop_with_log_gap_after_checksums("in_gap")
    damage_tenant_and_start(fleet)
    if poll_until(partial(is_member_up, fleet, "a2"), 45):
        check_promise("kvs" in read_key(fleet, "a2", TENANT_KEY), "a majority lacks the tenant")


@known_bug("B264")
def test_damage_between_the_verification_and_the_copy_is_not_copied():
    fleet = start_with_checksums()
    fleet.kill("a2", "a3")
    for node in ["a2", "a3"]:
        replace_disk(fleet, node)
        prelude = "touch ../starting; until [ -e ../damaged ]; do sleep 0.1; done"
        start_with_etcd_prelude(fleet, node, prelude.replace("..", str(fleet.directory)))
    wait_until((fleet.directory / "starting").exists, 60)
    damage_mapped_key(fleet, "a1", TENANT_KEY)
    (fleet.directory / "damaged").touch()
    if poll_until(partial(is_member_up, fleet, "a3"), 40):
        check_promise("kvs" in read_key(fleet, "a3", TENANT_KEY), "a majority lacks the tenant")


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
        assert "has a newer log" in log or "can form a quorum" in log, log
        fleet.heal_partitions()
        wait_for_members(fleet)
    check_promise(is_up, "the store stays down until the partition ends")
