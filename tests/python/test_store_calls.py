"""How many calls a store of a CacheServer gets at once, and what waits for them."""

import concurrent.futures
import contextlib
import threading
import time
import weakref

import pytest
from cli_runner import CliRunner, wait_until

import capsule

TIMEOUT_S = 20


class CountingStore(dict):
    def __init__(self):
        super().__init__()
        self.lock = threading.Lock()
        self.active_count = self.max_active_count = 0

    def get(self, key):
        with self.lock:
            self.active_count += 1
            self.max_active_count = max(self.max_active_count, self.active_count)
        time.sleep(0.005)
        with self.lock:
            self.active_count -= 1
        return key


def read_new_keys(allocation):
    keys = [b"%d" % index for index in range(64)]
    assert capsule.Cache(allocation, timeout=TIMEOUT_S).get_many(keys) == keys


@pytest.mark.parametrize("occurrence_count", [1, 3])
@pytest.mark.parametrize("shares_server", [True, False])
def test_store_gets_one_call_for_each_occurrence_in_a_list(
    cluster: CliRunner, occurrence_count, shares_server
):
    store = CountingStore()
    with (
        capsule.Client(cluster.profile_path) as client,
        capsule.CacheServer() as first,
        capsule.CacheServer() as second,
    ):
        servers = [first, first if shares_server else second, first]
        tables = capsule.Cache.make_tables(10_000)
        allocations = [client.create_allocation(tables, endpoints=[s.address]) for s in servers]
        for server, allocation in zip(servers[:2], allocations, strict=False):
            server.serve_concurrently(allocation, [store] * occurrence_count)
        first.serve(allocations[2], store)
        with concurrent.futures.ThreadPoolExecutor(len(allocations)) as executor:
            list(executor.map(read_new_keys, allocations))
    assert store.max_active_count == occurrence_count


def test_serve_does_not_wait_for_a_read_of_the_replaced_store(cluster: CliRunner):
    has_read, is_released = threading.Event(), threading.Event()

    class HangingStore(dict):
        def get(self, key):
            has_read.set()
            is_released.wait(TIMEOUT_S)

    with capsule.Client(cluster.profile_path) as client, capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(10_000)
        allocation = client.create_allocation(tables, endpoints=[server.address])
        store = HangingStore()
        server.serve_concurrently(allocation, [store])
        reference = weakref.ref(store)
        del store
        with pytest.raises(capsule.CapsuleError):
            capsule.Cache(allocation).get("key")
        assert has_read.wait(TIMEOUT_S)

        server.serve_concurrently(allocation, [{b"key": b"standby"}])
        assert reference() is not None
        assert capsule.Cache(allocation, timeout=TIMEOUT_S).get("key") == b"standby"
        is_released.set()
        wait_until(lambda: reference() is None)


class BlockingStore(dict):
    """A read of b"blocked" returns once `is_released` is set."""

    def __init__(self):
        super().__init__()
        self.has_read, self.is_released = threading.Event(), threading.Event()

    def get(self, key):
        if key == b"blocked":
            self.has_read.set()
            self.is_released.wait(3 * TIMEOUT_S)
        return super().get(key, key)


@contextlib.contextmanager
def serve_beside_blocked_read(cluster, occurrence_count):
    """Yields a store with a read in progress, its server, and a second cache of that store."""
    store, tables = BlockingStore(), capsule.Cache.make_tables(10_000)
    with capsule.Client(cluster.profile_path) as client, capsule.CacheServer() as server:
        allocations = [client.create_allocation(tables, endpoints=[server.address]) for _ in "ab"]
        for allocation in allocations:
            server.serve_concurrently(allocation, [store] * occurrence_count)
        while not store.has_read.is_set():
            with pytest.raises(capsule.CapsuleError):
                capsule.Cache(allocations[0]).get("blocked")
        try:
            yield store, server, allocations[1]
        finally:
            store.is_released.set()


def test_blocked_call_of_another_cache_delays_no_key(cluster: CliRunner):
    with serve_beside_blocked_read(cluster, 4) as (_, _, allocation):
        read_new_keys(allocation)


def test_write_that_outlasts_its_timeout_behind_another_cache_never_begins(cluster: CliRunner):
    with serve_beside_blocked_read(cluster, 1) as (store, server, allocation):
        with pytest.raises(capsule.CapsuleError):
            capsule.Cache(allocation).put("key", "late")
        wait_until(lambda: server.get_counters(allocation)["aborted_writes"] > 0)
    assert store == {}
