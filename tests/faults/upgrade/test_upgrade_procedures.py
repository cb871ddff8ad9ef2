"""The operator's commands work while a fleet is upgraded from release 0.2.1."""

import json

import pytest
from harness import BINARY_DIRECTORY, check_promise, run_in_background, wait_until
from harness.store import is_ready
from harness.udp_proxy import Balancer, UdpServer, create_clients, query_servers
from test_upgrade import (
    PREVIOUS_DIRECTORY,
    create_filled_allocation,
    read_contents,
    restart_nodes,
    start_previous_fleet,
    upgrade_allocators,
    upgrade_allocators_and_first_switch,
    upgrade_switches,
)

# The size of a default balancer of release 0.2.1.
BALANCER_WORD_COUNT = 262_144


def create_constrained_allocations(api, constraint):
    """Puts an allocation that cannot leave rack 1 on each of its switches, 3 and 4."""
    for switch_id in (3, 4):
        racks = {
            "rack": {"allowed_racks": [1]},
            "affinity": {"affinity_group": "pair"},
            "anti_affinity": {"anti_affinity_group": f"replicas{switch_id}"},
        }[constraint]
        create_filled_allocation(api, switch_id, racks=racks)
        if constraint == "anti_affinity":
            create_filled_allocation(api, 2, racks=racks)


@pytest.mark.parametrize("constraint", ["rack", "affinity", "anti_affinity"])
def test_upgrade_that_cannot_drain_a_rack_is_refused_while_it_can_be_undone(constraint):
    fleet = start_previous_fleet(4, rack_count=2, allocator_count=1)
    create_constrained_allocations(fleet.connect_api(), constraint)
    expected = read_contents(fleet.connect_api())
    fleet.run_cli("switch", "drain", 1)
    fleet.binary_directory = BINARY_DIRECTORY
    restart_nodes(fleet, "a1")

    cause = "no switch of the racks 1 is empty"
    wait_until(lambda: is_ready(fleet, "a1") or cause in fleet.read_log("a1"), 60)
    check_promise(not is_ready(fleet, "a1"), "the store was upgraded")
    wait_until(lambda: cause in json.dumps(fleet.try_cli("status")), 60)

    fleet.binary_directory = PREVIOUS_DIRECTORY
    restart_nodes(fleet, "a1")
    wait_until(lambda: is_ready(fleet, "a1"), 60)
    upgrade_allocators(fleet, ["s3"])
    upgrade_switches(fleet, ["s1", "s3"])
    assert read_contents(fleet.connect_api()) == expected
    fleet.run_cli("verify")


def test_upgrade_needs_no_empty_switch_in_a_rack_that_its_groups_can_leave():
    fleet = start_previous_fleet(3, allocator_count=1)
    api = fleet.connect_api()
    for _ in range(2):
        create_filled_allocation(api, 2, racks={"affinity_group": "pair"})
    for switch_id in (3, 2):
        create_filled_allocation(api, switch_id, racks={"anti_affinity_group": "replicas"})
    expected = read_contents(api)

    upgrade_allocators(fleet, ["s1"])
    upgrade_switches(fleet, ["s1"])

    assert read_contents(fleet.connect_api()) == expected


def test_rack_add_returns_for_a_rack_with_a_previous_switch():
    fleet = start_previous_fleet(3, allocator_count=1)
    upgrade_allocators_and_first_switch(fleet)
    fleet.run_cli("rack", "drain", 2, timeout_s=60)

    addition = run_in_background(fleet.run_cli, "rack", "add", 2, timeout_s=5)

    switches = addition.result(timeout=8)["switches"]
    assert [(entry["draining"], entry["filling"]) for entry in switches] == [(False, False)]


def test_rack_add_stops_waiting_for_a_fill_that_cannot_start():
    fleet = start_previous_fleet(3, allocator_count=1)
    upgrade_allocators_and_first_switch(fleet)
    fleet.run_cli("rack", "drain", 2, timeout_s=60)
    # The leader cannot tell whether a silent switch is being restarted with this release.
    fleet.partition(["s3"], fleet.allocators)
    wait_until(lambda: fleet.list_cells()[0]["switches"][2]["condition"] != "up")
    command = ["rack", "add", 2, "--stall-timeout", 2]
    addition = run_in_background(fleet.try_cli, *command, timeout_s=60)
    wait_until(lambda: fleet.list_cells()[0]["switches"][2]["filling"])
    fleet.heal_partitions()

    assert addition.result()["error"]["code"] == "deadline_exceeded"


def test_proxy_serves_a_previous_balancer_that_fills_the_quota():
    fleet = start_previous_fleet(2, allocator_count=1)
    balancer = Balancer(fleet)
    fleet.run_cli("tenant", "update", "games", "--quota-words", BALANCER_WORD_COUNT)
    servers = [UdpServer("first", 9001), UdpServer("second", 9002)]
    balancer.change_server("create", *servers)
    upgrade_allocators_and_first_switch(fleet)

    balancer.start_proxy()

    clients = create_clients(32)
    wait_until(lambda: set(query_servers(clients)) == {"first", "second"})
    servers[0].stop()
    wait_until(lambda: balancer.list_states() == ["down", "active"], 60)
    wait_until(lambda: set(query_servers(clients)) == {"second"})
