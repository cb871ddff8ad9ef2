"""Tenant changes between the upgrade of the allocators and that of the switches."""

import re

from harness import add_filter_rules, check_promise, run_shell, wait_until
from test_upgrade import RELEASE_0_3_0_DIRECTORY, start_previous_fleet, upgrade_allocators


def test_tenant_changes_do_not_read_the_tenant_logs_of_switches_of_release_0_3_0():
    change_count, name_bytes = 200, 128
    fleet = start_previous_fleet(2, allocator_count=1, binary_directory=RELEASE_0_3_0_DIRECTORY)

    def create_tenants(prefix):
        client = fleet.connect_client(timeout=60)
        for index in range(change_count):
            client.create_tenant(f"{prefix}{index}".ljust(name_bytes, "x"))

    create_tenants("before")
    upgrade_allocators(fleet, [])
    wait_until(lambda: "hold the tenant changes" in fleet.read_log_since_start("a1"), 60)
    add_filter_rules(f"ip saddr {fleet.get_ip('s1')} meta l4proto tcp counter")

    create_tenants("after")

    byte_count = int(re.search(r"bytes (\d+)", run_shell("nft list table ip faults"))[1])
    # Each entry has its tenant's name twice. A refill or an announcement still reads the whole log.
    min_log_bytes = change_count * 2 * name_bytes
    check_promise(byte_count < change_count * min_log_bytes / 2, f"s1 sent {byte_count} bytes")
