"""An allocation on a running switch, while a cold start waits for the other switches."""

import time

import pytest
from harness import check_promise, start_fleet, wait_until

import capsule

TTL_S = 8


def restart_with_only_the_last_cell(cell_count, is_moved):
    """Returns the fleet and the ID of an allocation in that cell. Each cell has one switch."""
    fleet = start_fleet(cell_count, cell_count)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    racks = [0, cell_count - 1] if is_moved else [cell_count - 1]
    allocation = client.create_allocation([capsule.Table(8)], ttl_s=TTL_S, allowed_racks=racks)
    if is_moved:
        client.move_allocation(allocation, cell_count)
    client.load_memory(allocation, [[7] * 8])
    fleet.kill(*fleet.allocators, *list(fleet.switches)[:-1])
    fleet.start(*fleet.allocators)
    fleet.wait_for_leader(cell_count - 1)
    return fleet, allocation.id


@pytest.mark.parametrize(("cell_count", "is_moved"), [(2, True), (3, False)])
def test_allocation_does_not_expire_while_no_call_can_reach_it(cell_count, is_moved):
    fleet, allocation_id = restart_with_only_the_last_cell(cell_count, is_moved)

    time.sleep(2 * TTL_S)

    def has_expired():
        event = f"allocation_expired: allocation {allocation_id:016x}"
        return any(event in fleet.read_log(node) for node in fleet.allocators)

    check_promise(not has_expired(), "the allocation has expired")
    fleet.start(*list(fleet.switches)[:-1])
    wait_until(has_expired, 60)
