"""An origin with several connections to a real database."""

import os
import threading

import pytest
from cache.test_cache_fencing import create_cache
from harness import check_promise, poll_until, run_in_background, start_fleet, try_call, wait_until
from harness.databases import PostgresStore, RedisStore

import capsule

CONNECTION_COUNT = 8


def serve_database(store_class):
    store_class.start_server()
    client, server = start_fleet(2, allocator_count=1).connect_client(), capsule.CacheServer()
    allocation = create_cache(client, server.address)
    server.serve_concurrently(allocation, [store_class() for _ in range(CONNECTION_COUNT)])
    return client, server, allocation


@pytest.mark.parametrize("store_class", [RedisStore, PostgresStore])
def test_blocked_calls_delay_no_other_connection(store_class):
    _client, _server, allocation = serve_database(store_class)
    database, large_value = store_class(), os.urandom(1 << 20)
    capsule.Cache(allocation, timeout=30).put("large", large_value)
    assert database.get(b"large") == large_value

    database.block_writes()
    items = {b"%d" % index: b"value" for index in range(CONNECTION_COUNT - 1)}
    writes = run_in_background(capsule.Cache(allocation, timeout=60).put_many, items)
    is_concurrent = poll_until(lambda: database.count_blocked_writes() == len(items), 20)
    check_promise(is_concurrent, f"{database.count_blocked_writes()} writes reached the database")
    cache = capsule.Cache(allocation, timeout=30)
    assert cache.get_many(["large", "0"]) == [large_value, None]
    database.unblock_writes()
    writes.result()
    assert cache.get_many(list(items)) == list(items.values())

    database[b"large"] = large_value + b"x"
    assert "the limit is 1048576" in str(try_call(cache.get, "large")[1])


@pytest.mark.parametrize("store_class", [RedisStore, PostgresStore])
def test_reads_are_linearizable_across_moves_and_origins(store_class):
    client, server, allocation = serve_database(store_class)
    keys, stop = [b"a", b"b", b"c"], threading.Event()
    # Each key has one writer, so its versions rise. A read returns at least the version that any
    # finished operation has seen.
    finished_versions, hit_counts = dict.fromkeys(keys, 0), []

    def write_versions(key):
        cache = capsule.Cache(allocation, timeout=60)
        for version in range(1, 10**9):
            if stop.wait(0.02):
                return
            if try_call(cache.put, key, b"%d" % version)[1] is None:
                finished_versions[key] = version

    def read_versions(key):
        cache, seen_version = capsule.Cache(allocation, timeout=60), 0
        while not stop.is_set():
            least_version = max(finished_versions[key], seen_version)
            value, error = try_call(cache.get, key)
            if error is None:
                seen_version = int(value or 0)
                check_promise(seen_version >= least_version, f"{seen_version} < {least_version}")
        hit_counts.append(cache.hit_count)

    def wait_for_writes():
        versions = dict(finished_versions)
        wait_until(lambda: all(finished_versions[key] > versions[key] + 10 for key in keys), 60)

    tasks = [run_in_background(write_versions, key) for key in keys]
    tasks += [run_in_background(read_versions, key) for key in keys * 2]
    for _ in range(2):
        wait_for_writes()
        client.move_allocation(allocation)
        wait_for_writes()
        server.serve_concurrently(allocation, [store_class() for _ in range(CONNECTION_COUNT)])
    wait_for_writes()
    stop.set()
    for task in tasks:
        task.result()
    assert sum(hit_counts) > 0


def test_stores_of_two_servers_can_read_the_counters_of_both():
    client = start_fleet(1, allocator_count=1).connect_client()
    servers, barrier = [capsule.CacheServer(), capsule.CacheServer()], threading.Barrier(2)
    allocations = [create_cache(client, server.address) for server in servers]

    class CountingStore(dict):
        def get(self, key):
            barrier.wait()
            return b"%d" % sum(
                map(len, map(capsule.CacheServer.get_counters, servers, allocations))
            )

    for server, allocation in zip(servers, allocations, strict=True):
        server.serve(allocation, CountingStore())
    caches = [capsule.Cache(allocation, timeout=20) for allocation in allocations]
    reads = [run_in_background(try_call, cache.get, "key") for cache in caches]
    check_promise(all(read.result()[0] for read in reads), "the stores did not return")
