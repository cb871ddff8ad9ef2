"""The reported damage must follow the comparisons of the running members."""

from functools import partial

from harness import check_promise, known_bug, poll_until, start_fleet
from harness.store import append_log_entries, is_member_up, replace_disk, wait_for_members
from test_store_divergence import wait_for_checksum_pass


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


@known_bug("B288", is_deterministic=False)
def test_confirmed_database_is_copied():
    fleet = start_with_checksums()
    fleet.kill("a1")
    # The file is rewritten without fsync. The database stays intact.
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
