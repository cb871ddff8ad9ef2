"""A clear or load that is repeated after its allocation's deletion gets its first result."""

import pytest
from harness import check_promise, make_request_id, start_fleet, wait_until


def make_command(allocation, **fields):
    return {"request_id": make_request_id(), "allocation_id": allocation.id, "epoch": 1, **fields}


def run_commands(api, allocation):
    """Returns a load, a refused load and a snapshot with a clear, each with its result."""
    words = list(range(allocation.spec.tables[0].row_count))
    commands = [
        make_command(allocation, load=[{"words": words}]),
        make_command(allocation, load=[{"words": words[1:]}]),
        make_command(allocation, snapshot=True, clear=True, hold_snapshot=True),
    ]
    results = [api.try_call("AccessMemory", **command) for command in commands]
    assert [result.code for result in results] == ["OK", "INVALID_ARGUMENT", "OK"]
    assert list(results[2].value.arrays[0].words) == words
    return list(zip(commands, results, strict=True))


def check_repeats(api, outcomes):
    for command, first in outcomes:
        repeat = api.try_call("AccessMemory", **command)
        check_promise(repeat.code == first.code, f"{first.code} is repeated as {repeat.code}")
        assert not first.ok or repeat.value == first.value


@pytest.mark.parametrize("row_count", [128, 60_000])
def test_repeats_after_a_deletion(row_count):
    fleet = start_fleet()
    owner, other = [fleet.connect_api(profile=fleet.create_tenant(name)) for name in ("a", "b")]
    allocation = owner.create_allocation(row_count)
    unsent_clear = make_command(allocation, clear=True)
    outcomes = run_commands(owner, allocation)

    owner.call("DeleteAllocation", allocation_id=allocation.id)

    check_repeats(owner, outcomes)
    assert owner.try_call("AccessMemory", **unsent_clear).code == "NOT_FOUND"
    for command, _ in outcomes:
        assert other.try_call("AccessMemory", **command).code == "NOT_FOUND"


def test_repeats_after_a_failover_and_an_expiry():
    fleet = start_fleet()
    leader = fleet.wait_for_leader()
    api = fleet.connect_api(min(set(fleet.allocators) - {leader}))
    allocation = api.create_allocation(ttl_s=2)
    outcomes = run_commands(api, allocation)

    fleet.kill(leader)
    wait_until(
        lambda: api.try_call("GetAllocation", allocation_id=allocation.id).code == "NOT_FOUND"
    )

    check_repeats(api, outcomes)
    assert api.try_call("AccessMemory", **make_command(allocation, clear=True)).code == "NOT_FOUND"


@pytest.mark.parametrize("restarts_switch", [False, True])
def test_repeat_is_not_refused_after_the_last_switch_crashed(restarts_switch):
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation = api.create_allocation(rack=0)
    clear = make_command(allocation, clear=True)
    api.call("AccessMemory", **clear)
    api.call("DeleteAllocation", allocation_id=allocation.id)

    fleet.kill("s1")
    if restarts_switch:
        fleet.start("s1")
        fleet.wait_until_ready()

    assert api.try_call("AccessMemory", **clear).code == "UNKNOWN"
