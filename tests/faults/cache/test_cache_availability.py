"""A cache's origin that was never replaced keeps serving."""

import signal
import time

import pytest
from cache.test_cache_fencing import (
    FIRST_ADDRESS,
    SECOND_ADDRESS,
    crash_switch,
    create_cache,
    start_origin,
)
from cache.test_cache_lease import LEASE_DURATION_S
from harness import (
    SILENCE_RULE,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    known_bug,
    poll_until,
    start_fleet,
    try_call,
    wait_until,
)
from harness.store import restore_backup, save_backup

import capsule


def serve_cache_without_switch(fleet, **client_options):
    """Only s1 can hold the cache, and it is killed."""
    client = capsule.Client(fleet.profile, **client_options)
    tables = capsule.Cache.make_tables(5000)
    allocation = client.create_allocation(tables, endpoints=[FIRST_ADDRESS], allowed_racks=[0])
    server = capsule.CacheServer(FIRST_ADDRESS)
    server.serve(allocation, {b"key": b"value"})
    fleet.kill("s1")
    return client, server, allocation


def restart_switch(fleet, allocation):
    fleet.start("s1")
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    allocation.adopt_epoch(2)
    return capsule.Cache(allocation, timeout=5)


def check_origin_serves(cache):
    check_promise(poll_until(lambda: try_call(cache.get, "key")[0] == b"value", 10), "no read")
    check_promise(poll_until(lambda: try_call(cache.put, "key", "x")[1] is None, 10), "no write")


def test_origin_outlasts_metadata_updates_without_its_switch():
    fleet = start_fleet(3, allocator_count=1)
    client, _server, allocation = serve_cache_without_switch(fleet)
    api = fleet.connect_api()
    for metadata in [b"1", b"2", b"3", b"4"]:
        api.call("UpdateAllocation", allocation_id=allocation.id, metadata=metadata)
        # Brings that version to the origin's handle.
        client.open_allocation(allocation.id)
    time.sleep(LEASE_DURATION_S + 1)

    value, error = try_call(capsule.Cache(allocation, timeout=5).get, "key")
    check_promise(value == b"value", f"the read failed: {error}")
    check_origin_serves(restart_switch(fleet, allocation))


def test_origin_outlasts_endpoint_changes_without_its_switch():
    fleet = start_fleet(3, allocator_count=1)
    client, _server, allocation = serve_cache_without_switch(fleet)
    for address in [SECOND_ADDRESS, FIRST_ADDRESS]:
        client.set_endpoints(allocation, [address])
    time.sleep(LEASE_DURATION_S + 1)

    check_origin_serves(restart_switch(fleet, allocation))


def test_origin_outlasts_renewals_that_time_out():
    fleet = start_fleet(3, allocator_count=1)
    _client, _server, allocation = serve_cache_without_switch(fleet, timeout=2)
    api = fleet.connect_api()
    update = {"allocation_id": allocation.id, "metadata": b""}
    version = api.call("UpdateAllocation", **update).allocation.spec.metadata_version
    time.sleep(LEASE_DURATION_S)
    add_filter_rules("tcp sport 7400 drop")
    time.sleep(LEASE_DURATION_S + 1)
    clear_filter_rules()

    last_version = fleet.connect_api().get_allocation(allocation.id).spec.metadata_version
    check_promise(last_version == version, f"renewals raised version {version} to {last_version}")
    check_origin_serves(restart_switch(fleet, allocation))


def test_serve_without_the_allocators_fails_and_leaves_the_earlier_origin_serving():
    fleet = start_fleet(2, allocator_count=1)
    client = fleet.connect_client()
    allocation = create_cache(client)
    server = capsule.CacheServer(FIRST_ADDRESS)
    server.serve(allocation, {b"key": b"value"})
    add_filter_rules("tcp dport 7400 drop")

    with pytest.raises(capsule.UnavailableError):
        capsule.CacheServer(SECOND_ADDRESS).serve(allocation)

    check_origin_serves(capsule.Cache(allocation, timeout=5))


@known_bug("B382")
def test_origin_without_a_lease_resumes_after_a_recovery():
    fleet = start_fleet(4, allocator_count=1)
    allocation = create_cache(fleet.connect_client())
    start_origin(fleet, allocation, FIRST_ADDRESS)
    capsule.Cache(allocation, timeout=5).put("key", "value")
    save_backup(fleet)
    other_switch = f"s{allocation.info.switch_id % 4 + 1}"
    fleet.pause(other_switch)
    restore_backup(fleet)
    fleet.run_cli("recover", "--accept-lost-tenant-changes")
    time.sleep(2 * LEASE_DURATION_S)
    fleet.resume(other_switch)
    fleet.wait_until_ready()
    api, client = fleet.connect_api(), fleet.connect_client()
    wait_until(lambda: api.get_state(allocation.id) == "SERVING")

    check_origin_serves(capsule.Cache(client.open_allocation(allocation.id), timeout=5))


def test_origin_without_its_switch_outlasts_updates_that_it_misses():
    fleet = start_fleet(3, allocator_count=1)
    tables = capsule.Cache.make_tables(5000)
    client = fleet.connect_client()
    allocation = client.create_allocation(tables, endpoints=[FIRST_ADDRESS], allowed_racks=[0])
    origin = start_origin(fleet, allocation, FIRST_ADDRESS)
    capsule.Cache(allocation, timeout=5).put("key", "value")
    origin.send_signal(signal.SIGSTOP)
    # The restart ends the origin's watch, which would otherwise queue both versions.
    fleet.kill("a1")
    fleet.start("a1")
    fleet.wait_until_ready()
    fleet.kill("s1")
    api = fleet.connect_api()
    for metadata in [b"1", b"2"]:
        api.call("UpdateAllocation", allocation_id=allocation.id, metadata=metadata)
    origin.send_signal(signal.SIGCONT)
    time.sleep(LEASE_DURATION_S + 1)

    check_origin_serves(restart_switch(fleet, allocation))


def test_origin_without_its_switch_outlasts_updates_that_change_nothing():
    fleet = start_fleet(3, allocator_count=1)
    _client, _server, allocation = serve_cache_without_switch(fleet)
    api = fleet.connect_api()
    for _ in range(2):
        api.call("UpdateAllocation", allocation_id=allocation.id, metadata=b"")
    time.sleep(LEASE_DURATION_S + 1)

    check_origin_serves(restart_switch(fleet, allocation))


@pytest.mark.parametrize(
    "removal",
    ["expiry", pytest.param("invalidation", marks=known_bug("B394", is_deterministic=False))],
)
def test_origin_with_digests_answers_a_bypass_for_a_value_that_left_the_switch(removal):
    fleet = start_fleet(3, allocator_count=1)
    client, server = fleet.connect_client(), capsule.CacheServer()
    allocation = create_cache(client, server.address)
    crash_switch(fleet, allocation)
    store = {b"key": b"old"}
    server.serve(allocation, store, max_age=1 if removal == "expiry" else 600)
    cache = capsule.Cache(allocation, admission_probability=1, timeout=5)
    wait_until(lambda: cache.get("key") == b"old" and cache.hit_count > 0)
    store[b"key"] = b"new"
    if removal == "expiry":
        time.sleep(2)
    else:
        cache.invalidate("key")

    fleet.pause(f"s{allocation.info.switch_id}")

    value, error = try_call(cache.get, "key")
    check_promise(value == b"new", f"the read failed: {error}")


@pytest.mark.parametrize(("key_bytes", "prefix"), [(8, b""), (250, b"12345678"), (250, b"x" * 30)])
@pytest.mark.usefixtures("each_network_transport")
def test_no_read_returns_an_older_value_after_digests_were_evicted(key_bytes, prefix):
    fleet = start_fleet(3, allocator_count=1)
    client, server = fleet.connect_client(), capsule.CacheServer()
    tables = capsule.Cache.make_tables(1_000_000, key_bytes=key_bytes, value_bytes=8)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    crash_switch(fleet, allocation)
    keys = [prefix + b"%d" % index for index in range(300_000)]
    store = dict.fromkeys(keys, b"old")
    server.serve(allocation, store)
    cache = capsule.Cache(allocation, admission_probability=1, timeout=10)
    for index in range(0, len(keys), 1000):
        assert set(cache.get_many(keys[index : index + 1000])) == {b"old"}
        time.sleep(0.01)
    # As by late writes of a killed origin.
    store.update(dict.fromkeys(keys, b"new"))

    add_filter_rules(SILENCE_RULE)
    changed_keys = [key for key in keys[::75] if try_call(cache.get, key)[0] == b"new"]
    clear_filter_rules()
    wait_until(lambda: try_call(cache.put, "other", "x")[1] is None)

    assert changed_keys
    check_promise(set(cache.get_many(changed_keys)) == {b"new"}, "a read returned the older value")
