"""A database that lacks a record which its checksums cover, and whose log has a gap."""

from functools import partial

import pytest
from harness import check_promise, known_bug, poll_until
from harness.store import is_member_up
from store.test_stale_damage_flag import (
    remove_record,
    start_on_empty_disks,
    stop_with_log_gap_after_checksums,
)
from store.test_store_divergence import TENANT_KEY, read_key


@pytest.mark.parametrize(
    "is_damaged", [pytest.param(True, marks=known_bug("B264", is_deterministic=False)), False]
)
def test_database_that_lacks_a_record_with_a_checksum_is_not_copied(is_damaged):
    fleet = stop_with_log_gap_after_checksums("before_pass")
    if is_damaged:
        remove_record(fleet, "a1", TENANT_KEY)
    fleet.start("a1", "a2")
    start_on_empty_disks(fleet, "a3")
    is_up = poll_until(partial(is_member_up, fleet, "a2"), 25)
    assert is_up or is_damaged
    if is_up:
        check_promise("kvs" in read_key(fleet, "a2", TENANT_KEY), "a majority lacks the tenant")
