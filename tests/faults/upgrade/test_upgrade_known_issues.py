"""The operator's commands work while a fleet is upgraded from release 0.2.1."""

import subprocess

from harness import BINARY_DIRECTORY, check_promise, known_bug, poll_until, start_process
from harness.udp_proxy import PROXY_ADDRESS, UdpServer
from test_upgrade import (
    create_filled_allocation,
    restart_nodes,
    start_previous_fleet,
    upgrade_allocators,
)

# The size of a default balancer of release 0.2.1.
BALANCER_WORD_COUNT = 262_144


def upgrade_allocators_and_first_switch(fleet):
    upgrade_allocators(fleet, ["s1"])
    restart_nodes(fleet, "s1")
    fleet.run_cli("switch", "add", 1, "--no-fill", timeout_s=60)


@known_bug("B823")
def test_switch_drains_although_its_allocation_cannot_leave_a_rack_of_previous_switches():
    fleet = start_previous_fleet(4, rack_count=2, allocator_count=1)
    api = fleet.connect_api()
    for switch_id in (3, 4):
        create_filled_allocation(api, switch_id, rack=1)
    upgrade_allocators_and_first_switch(fleet)

    output = fleet.try_cli("switch", "drain", 3, "--stall-timeout", 4)

    check_promise("error" not in output, f"the drain failed: {output}")


@known_bug("B824")
def test_rack_add_returns_for_a_rack_with_a_previous_switch():
    fleet = start_previous_fleet(3, allocator_count=1)
    upgrade_allocators_and_first_switch(fleet)
    fleet.run_cli("rack", "drain", 2, timeout_s=60)

    command = [BINARY_DIRECTORY / "capsule", "--profile", fleet.profile, "--timeout", 5]
    process = start_process(*command, "rack", "add", 2)

    poll_until(lambda: process.poll() is not None, 8)
    check_promise(process.poll() == 0, f"the exit code of `rack add` after 8 s is {process.poll()}")


@known_bug("B827")
def test_proxy_serves_a_previous_balancer_that_fills_the_quota():
    fleet = start_previous_fleet(2, allocator_count=1)
    profile = fleet.create_tenant("games", "--quota-words", BALANCER_WORD_COUNT)
    fleet.run_cli("balancer", "create", "game", UdpServer("first", 9001).address, profile=profile)
    upgrade_allocators_and_first_switch(fleet)

    command = [BINARY_DIRECTORY / "capsule", "--profile", profile, "balancer", "serve", "game"]
    proxy = start_process(*command, "--listen", PROXY_ADDRESS, stderr=subprocess.STDOUT)

    lines = []
    for line in proxy.stdout:
        if "listening on" in line:
            return
        lines.append(line)
    check_promise(False, f"the proxy exited: {lines}")
