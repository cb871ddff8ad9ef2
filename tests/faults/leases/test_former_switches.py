"""A fault of the source of a move delays no change and no loss notice."""

import itertools
import time

import pytest
from harness import (
    INCREMENT,
    add_filter_rules,
    check_promise,
    poll_until,
    start_fleet,
    wait_until,
)
from harness.fleet import API_PORT
from harness.network import add_nft_rules, clear_filter_rules

import capsule


def test_stopped_former_switch_costs_a_rotation_no_capsule():
    fleet = start_fleet(8, cell_count=2)
    api, client, channel = fleet.connect_api(), fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(1)])
    client.move_allocation(allocation, 1)
    client.move_allocation(allocation, 5)
    fleet.kill("s1")

    deadline = time.monotonic() + 3
    rotation = api.start_call("UpdateAllocation", allocation_id=allocation.id, rotate_token=True)
    while not rotation.future.done():
        assert channel.call(allocation, INCREMENT).ok
        check_promise(time.monotonic() < deadline, "the rotation waits for the former switch")
        time.sleep(0.01)

    assert rotation.wait_for_result().ok


def start_unreported_move(cell_count=1, destination_id=2):
    """Switch 1 hands an allocation over to `destination_id`, and neither can report that."""
    fleet = start_fleet(8, cell_count)
    api, client, channel = fleet.connect_api(), fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(1)])
    client.move_allocation(allocation, 1)
    source_version = channel.call(allocation, INCREMENT).version
    source_ip, destination_ip = fleet.get_ip("s1"), fleet.get_ip(f"s{destination_id}")
    add_filter_rules(f"ip saddr {source_ip} ip daddr {destination_ip} ip protocol tcp drop")
    move = api.start_call("MoveAllocation", allocation_id=allocation.id, switch_id=destination_id)
    wait_until(lambda: api.get_state(allocation.id) == "MOVING")
    # Both switches get their placements.
    time.sleep(0.5)
    rules = [
        f"ip saddr {sender} ip daddr {recipient} ip protocol tcp drop"
        for switch_ip in (source_ip, destination_ip)
        for node in fleet.allocators
        for sender, recipient in itertools.permutations([switch_ip, fleet.get_ip(node)])
    ]
    add_nft_rules("reports", "type filter hook input priority 0", rules)
    clear_filter_rules()
    wait_until(lambda: channel.call(allocation, INCREMENT).version > source_version)
    return fleet, api, allocation, move


def test_loss_of_a_destination_is_declared_while_the_source_only_sends_heartbeats():
    fleet, api, allocation, move = start_unreported_move()

    fleet.kill("s2")

    is_lost = poll_until(lambda: api.get_allocation(allocation.id).epoch == 2, 3)
    check_promise(is_lost, "the loss was not declared")
    assert move.wait_for_result().code == "ABORTED"


@pytest.mark.parametrize(("cell_count", "destination_id"), [(1, 2), (2, 5)])
def test_destination_without_commands_stops_serving_a_lost_epoch(cell_count, destination_id):
    fleet, api, allocation, _ = start_unreported_move(cell_count, destination_id)
    add_filter_rules(f"tcp sport {API_PORT} drop")
    fleet.kill("s1")
    time.sleep(4)

    try:
        is_served = capsule.Channel(timeout=1).call(allocation, INCREMENT).ok
    except capsule.CapsuleError:
        is_served = False

    clear_filter_rules()
    if cell_count == 1:
        check_promise(is_served, "the destination does not serve the contents that it received")
        wait_until(lambda: api.get_allocation(allocation.id).switch_id == destination_id)
    is_lost = api.get_allocation(allocation.id).epoch == 2
    check_promise(not (is_served and is_lost), "the lost epoch acknowledged a write")
