"""The lease under which an origin answers reads without its switch."""

import time

import pytest
from harness import check_promise, start_fleet, try_call

import capsule

LEASE_DURATION_S = 5


def serve_cache(client):
    server = capsule.CacheServer()
    tables = capsule.Cache.make_tables(5000)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    server.serve(allocation, {b"key": b"value"})
    return server, allocation


@pytest.mark.parametrize("paused_count", [2, 3])
def test_reads_continue_while_most_switches_are_paused(paused_count):
    fleet = start_fleet(3, allocator_count=1)
    _server, allocation = serve_cache(fleet.connect_client())
    cache = capsule.Cache(allocation, timeout=10)
    own_switch = f"s{allocation.info.switch_id}"
    fleet.pause(*sorted(fleet.switches, key=lambda node: node != own_switch)[:paused_count])

    end_time = time.monotonic() + 3 * LEASE_DURATION_S
    while time.monotonic() < end_time:
        value, error = try_call(cache.get, "key")
        check_promise(value == b"value", f"the read failed: {error}")
        time.sleep(0.1)


@pytest.mark.parametrize("fault", ["paused_allocator", "closed_client", "later_generation"])
def test_lease_ends_unless_the_allocators_confirm_the_generation(fault):
    fleet = start_fleet(3, allocator_count=1)
    origin_client, reader_client = fleet.connect_client(), fleet.connect_client()
    _server, allocation = serve_cache(origin_client)
    cache = capsule.Cache(reader_client.open_allocation(allocation.id), timeout=10)
    assert cache.get("key") == b"value"
    if fault == "later_generation":
        api = fleet.connect_api()
        generation = api.get_allocation(allocation.id).spec.origin_generation
        origin = {"expected_generation": generation, "generation": 2 * generation}
        api.call("UpdateAllocation", allocation_id=allocation.id, origin=origin)
    elif fault == "closed_client":
        origin_client.close()
    else:
        fleet.pause("a1")
    fleet.pause(*fleet.switches)

    time.sleep(LEASE_DURATION_S + 1)
    value, error = try_call(cache.get, "key")
    check_promise("the origin failed" in str(error), f"the read returned {value}, {error}")
