"""Durations do not follow steps of the allocators' wall clocks."""

import os
import time
from pathlib import Path
from unittest import mock

import pytest
from harness import INCREMENT, Fleet, check_promise, get_program_path, try_call

import capsule

STEP_S = 600


def set_clock_offset(offset_s):
    Path("clock").touch()
    os.truncate("clock", offset_s)


def start_allocators(fleet):
    """Their wall clocks follow `set_clock_offset`."""
    variables = {
        "LD_PRELOAD": str(get_program_path("wall_clock")),
        "WALL_CLOCK_FILE": str(Path("clock").absolute()),
    }
    with mock.patch.dict(os.environ, variables):
        fleet.start(*fleet.allocators)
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


def test_step_during_an_outage_of_the_allocators_is_not_billed():
    fleet = start_fleet_with_fake_clocks()
    start_time = time.monotonic()
    fleet.connect_api(profile=fleet.create_tenant("acme")).create_allocation()
    fleet.run_cli("tenant", "show", "acme")

    fleet.kill(*fleet.allocators)
    set_clock_offset(2 * STEP_S)
    time.sleep(3)
    start_allocators(fleet)

    usage = fleet.connect_api().call("GetTenant", name="acme").usage
    billed_s = usage.word_hours * 3600 / usage.word_count
    check_promise(3 < billed_s < time.monotonic() - start_time, f"{billed_s} s were billed")
