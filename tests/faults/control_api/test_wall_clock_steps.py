"""Durations do not follow steps of the allocators' wall clocks."""

import os
import time
from pathlib import Path
from unittest import mock

import pytest
from harness import (
    INCREMENT,
    Fleet,
    check_promise,
    get_program_path,
    known_bug,
    poll_until,
    start_fleet,
    try_call,
    wait_until,
)
from harness.store import (
    is_ready,
    list_halt_reasons,
    move_disks_aside,
    save_backup,
    wait_for_members,
)

import capsule

STEP_S = 600


def set_clock_offset(offset_s):
    Path("clock").touch()
    os.truncate("clock", offset_s)


def start_allocators(fleet, *nodes, **options):
    """Their wall clocks follow `set_clock_offset`."""
    variables = {
        "LD_PRELOAD": str(get_program_path("wall_clock")),
        "WALL_CLOCK_FILE": str(Path("clock").absolute()),
    }
    with mock.patch.dict(os.environ, variables):
        fleet.start(*nodes or fleet.allocators, **options)
    if not nodes:
        fleet.wait_until_ready()


def start_fleet_with_fake_clocks():
    fleet = Fleet(4, 2)
    fleet.write_fleet_file()
    fleet.start(*fleet.switches)
    set_clock_offset(STEP_S)
    start_allocators(fleet)
    return fleet


@pytest.mark.parametrize(("step_s", "grace_period_s"), [(STEP_S, 300), (-STEP_S, 7)])
def test_grace_period_ignores_a_step(step_s, grace_period_s):
    fleet = start_fleet_with_fake_clocks()
    api = fleet.connect_api()
    client = fleet.connect_client(fleet.create_tenant("acme"))
    allocation = client.create_allocation([capsule.Table(8)])
    # The client learns no further token.
    api.call("UpdateTenant", name="acme", rotate_credential=True)
    rotation = {"rotate_token": True, "previous_token_ttl_ms": grace_period_s * 1000}
    api.call("UpdateAllocation", allocation_id=allocation.id, **rotation)

    set_clock_offset(STEP_S + step_s)
    # An allocator notices a step within 2 s.
    time.sleep(3)
    # The switch converts the deadline again when the access changes.
    endpoints = {"addresses": ["127.0.0.1:9000"]}
    api.call("UpdateAllocation", allocation_id=allocation.id, endpoints=endpoints)
    time.sleep(5)

    _, error = try_call(capsule.Channel().call, allocation, INCREMENT)
    check_promise(bool(error) == (grace_period_s < 8), f"the replaced token got {error or 'OK'}")


def check_billed_time(fleet, min_s, start_time):
    usage = fleet.connect_api(fleet.wait_for_leader()).call("GetTenant", name="acme").usage
    billed_s = usage.word_hours * 3600 / usage.word_count
    check_promise(min_s < billed_s < time.monotonic() - start_time, f"{billed_s} s were billed")


def test_step_during_an_outage_of_the_allocators_is_not_billed():
    fleet = start_fleet_with_fake_clocks()
    start_time = time.monotonic()
    fleet.connect_api(profile=fleet.create_tenant("acme")).create_allocation()
    fleet.run_cli("tenant", "show", "acme")

    fleet.kill(*fleet.allocators)
    set_clock_offset(2 * STEP_S)
    time.sleep(3)
    start_allocators(fleet)

    check_billed_time(fleet, 0, start_time + 3)


def test_outage_of_every_node_is_not_billed_after_a_corrected_step():
    fleet = start_fleet_with_fake_clocks()
    set_clock_offset(0)
    time.sleep(4)
    start_time = time.monotonic()
    fleet.connect_client(fleet.create_tenant("acme")).create_allocation([capsule.Table(8)])
    fleet.run_cli("tenant", "show", "acme")

    fleet.kill(*fleet.allocators, *fleet.switches)
    time.sleep(15)
    fleet.start(*fleet.switches)
    start_allocators(fleet)

    check_billed_time(fleet, 0, start_time + 15)


def test_follower_that_boots_with_a_wrong_clock_adds_no_word_hours():
    fleet = start_fleet()
    start_time = time.monotonic()
    fleet.connect_api(profile=fleet.create_tenant("acme")).create_allocation()
    wait_for_members(fleet)
    time.sleep(3)
    fleet.kill(*fleet.allocators, *fleet.switches)
    fleet.start(*fleet.allocators)
    wait_for_members(fleet)
    follower = next(node for node in fleet.allocators if node != fleet.wait_for_leader())
    fleet.kill(follower)
    set_clock_offset(STEP_S)
    start_allocators(fleet, follower)
    wait_for_members(fleet)
    # It advances the fleet's clock, and stops before it can lead.
    time.sleep(3)
    fleet.kill(follower)

    fleet.start(*fleet.switches)
    fleet.wait_until_ready()

    check_billed_time(fleet, 2, start_time + 3)


@pytest.mark.parametrize("is_at_start", [False, pytest.param(True, marks=known_bug("B398"))])
def test_request_id_of_a_correct_clock_runs_after_a_corrected_step(is_at_start):
    fleet = start_fleet(1)
    fleet.terminate("a3")
    set_clock_offset(STEP_S if is_at_start else 0)
    start_allocators(fleet, "a3")
    wait_for_members(fleet)
    wait_until(lambda: fleet.connect_api("a3").try_call("ListTenants").ok)
    for offset_s in (0, STEP_S, 0):
        set_clock_offset(offset_s)
        time.sleep(3)
    fleet.create_tenant("acme")
    # The command takes the time of its IDs from the fleet, and a tenant name keeps 64 results.
    for _ in range(65):
        assert "error" in fleet.try_cli("tenant", "create", "acme", "--output-profile", "unused")

    result = fleet.connect_api().try_call("UpdateTenant", name="acme", suspended=True)

    check_promise(result.ok, f"a new request gets {result}")


def test_outage_ignores_one_clock_that_is_set_at_its_boot():
    fleet = start_fleet(1)
    start_time = time.monotonic()
    fleet.connect_api(profile=fleet.create_tenant("acme")).create_allocation()
    wait_until(lambda: all(is_ready(fleet, node) for node in fleet.allocators))
    # Each allocator stores the offset of its clock within 0.4 s.
    time.sleep(3)
    fleet.kill(*fleet.allocators, "s1")

    set_clock_offset(STEP_S)
    start_allocators(fleet, "a2")
    fleet.start("a1", "a3")
    wait_for_members(fleet)
    time.sleep(2)

    def pass_leadership_to_a2():
        leader = fleet.wait_for_leader()
        if leader != "a2":
            fleet.start(*(node for node in fleet.allocators if node not in fleet.processes))
            wait_for_members(fleet)
            fleet.terminate(leader)
        return leader == "a2"

    wait_until(pass_leadership_to_a2, 120)
    fleet.start("s1")
    fleet.wait_until_ready()

    check_billed_time(fleet, 0, start_time)


def test_cell_without_switches_takes_the_time_from_the_switches_of_another():
    fleet = start_fleet_with_fake_clocks()
    for switch_id in (3, 4):
        fleet.run_cli("switch", "remove", switch_id)
    fleet.kill("s3", "s4")
    start_time = time.monotonic()
    fleet.connect_api(profile=fleet.create_tenant("acme")).create_allocation()
    fleet.kill(*fleet.allocators)
    # The empty cell gets its leader before any switch answers.
    fleet.partition(fleet.allocators)

    set_clock_offset(2 * STEP_S)
    start_allocators(fleet, *fleet.allocators)
    fleet.wait_for_leader(1)
    fleet.heal_partitions()

    check_billed_time(fleet, 0, start_time)


def test_fleet_clock_needs_no_confirmation_by_removed_allocators():
    fleet = start_fleet(2)
    wait_for_members(fleet)
    # Each allocator stores the offset of its wall clock meanwhile.
    time.sleep(3)
    save_backup(fleet)
    move_disks_aside(fleet)
    fleet.allocators = ["a1"]
    fleet.write_fleet_file()
    set_clock_offset(0)
    start_allocators(fleet, "a1", arguments=["--restore", "ledger.backup"])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    fleet.run_cli("recover")
    fleet.wait_until_ready()
    api = fleet.connect_api()

    set_clock_offset(STEP_S)

    has_followed = poll_until(
        lambda: api.call("GetAllocators").time_ms / 1000 > time.time() + STEP_S / 2, 15
    )
    check_promise(has_followed, "the fleet's clock ignores that of its only allocator")
