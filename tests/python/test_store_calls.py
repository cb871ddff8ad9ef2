"""How many calls a store of a CacheServer gets at once, and what waits for them."""

import concurrent.futures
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
