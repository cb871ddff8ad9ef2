"""A partition that grows just before the first switches behind it are declared down."""

import time

import pytest
from harness import INCREMENT, add_filter_rules, check_promise, start_fleet
from harness.fleet import API_PORT
from harness.network import add_nft_rules, clear_filter_rules, run_nft

import capsule


def is_served(allocation):
    try:
        return capsule.Channel(timeout=0.3).call(allocation, INCREMENT).ok
    except capsule.CapsuleError:
        return False


def format_ip_set(fleet, nodes):
    return "{" + ",".join(map(fleet.get_ip, nodes)) + "}"


@pytest.mark.parametrize("delay_s", [0.85, 1.0])
def test_no_lost_epoch_acknowledges_a_write(delay_s):
    fleet = start_fleet(12)
    first_group = [f"s{switch_id}" for switch_id in range(1, 7)]
    second_group = ["s7", "s8", "s9"]
    leader_side = [*fleet.allocators, "s10", "s11", "s12"]
    client = fleet.connect_client()
    allocations = [client.create_allocation([capsule.Table(1)]) for _ in range(9)]
    for index, allocation in enumerate(allocations):
        client.move_allocation(allocation, index + 1)
    # The grantor sets settle.
    time.sleep(2)
    # The client hears no loss notice, and keeps using the first epochs.
    add_filter_rules(f"tcp sport {API_PORT} drop")
    groups = [format_ip_set(fleet, nodes) for nodes in (first_group, second_group)]
    rules = [f"ip saddr {source} ip daddr {to} drop" for source, to in (groups, groups[::-1])]
    add_nft_rules("groups", "type filter hook input priority 0", rules)

    fleet.partition(first_group, leader_side)
    time.sleep(delay_s)
    fleet.partition(second_group, leader_side)
    run_nft("delete table ip groups\n")
    time.sleep(4)
    served_ids = {allocation.id for allocation in allocations if is_served(allocation)}

    clear_filter_rules()
    lost_ids = {entry.id for entry in fleet.connect_api().list_allocations() if entry.epoch > 1}
    check_promise(not served_ids & lost_ids, f"{len(served_ids & lost_ids)} lost epochs answered")
