"""The three services, on a cluster."""

import collections
import math
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

import pytest
from cli_runner import CliRunner, wait_until

import capsule

TIMEOUT_S = 10


@pytest.fixture(scope="module")
def client(cluster: CliRunner) -> Iterator[capsule.Client]:
    with capsule.Client(cluster.profile_path) as connected:
        yield connected


def open_cache(
    client: capsule.Client, server: capsule.CacheServer, store: dict[bytes, bytes] | None
) -> tuple[capsule.Allocation, capsule.Cache]:
    tables = capsule.Cache.make_tables(50_000)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    server.serve(allocation, store)
    return allocation, capsule.Cache(allocation, admission_probability=1, timeout=TIMEOUT_S)


def test_cache_is_coherent_with_a_python_store(client: capsule.Client) -> None:
    store = {b"key": b"old"}
    with capsule.CacheServer() as server:
        _, cache = open_cache(client, server, store)
        wait_until(lambda: cache.get("key") == b"old" and cache.hit_count > 0)
        cache.put("key", b"\xff\x00")
        assert cache.get(b"key") == store[b"key"] == b"\xff\x00"
        cache.delete("key")
        assert cache.get("key") is None and not store
        with pytest.raises(capsule.InvalidArgumentError):
            cache.get("k" * 251)


def read_until_hit(cache: capsule.Cache, key: str, expected: bytes | None) -> None:
    hit_count = cache.hit_count

    def is_hit() -> bool:
        assert cache.get(key) == expected
        return cache.hit_count > hit_count

    wait_until(is_hit)
    assert cache.hit_count == hit_count + 1


def test_switch_serves_the_largest_key_and_value(client: capsule.Client) -> None:
    key, value = "k" * 250, bytes(range(256)) * 4
    with capsule.CacheServer() as server:
        allocation, cache = open_cache(client, server, None)
        cache.put(key, value)
        read_until_hit(cache, key, value)
        counters = server.get_counters(allocation)
        assert counters["applied_writes"] == 1 and counters["reads"] == counters["filled_reads"]


def test_cache_follows_the_expiry_and_direct_changes_of_a_store(client: capsule.Client) -> None:
    class ExpiringStore(dict):
        def set_with_ttl(self, key, value, seconds):
            self[key], expiry_times[key] = value, time.monotonic() + seconds

        def get_ttl(self, key):
            return expiry_times[key] - time.monotonic() if key in expiry_times else None

        def get(self, key):
            return super().get(key) if expiry_times.get(key, math.inf) > time.monotonic() else None

    expiry_times = {}
    store = ExpiringStore({b"plain": b"old"})
    with capsule.CacheServer() as server:
        allocation, cache = open_cache(client, server, store)
        read_until_hit(cache, "plain", b"old")
        store[b"plain"] = b"new"
        cache.invalidate("plain")
        read_until_hit(cache, "plain", b"new")

        # The key has a row, so the write refills it at once.
        fill_count = server.get_counters(allocation)["fills"]
        cache.put("plain", "brief", ttl=0.5)
        wait_until(lambda: server.get_counters(allocation)["fills"] > fill_count)
        wait_until(lambda: store.get(b"plain") is None)
        assert cache.get("plain") is None

        server.serve(allocation, {})
        with pytest.raises(capsule.CapsuleError, match="does not support a ttl"):
            cache.put("plain", "brief", ttl=1)


def test_store_keeps_its_thread_local_objects_until_close(client: capsule.Client) -> None:
    local, closed_counts = threading.local(), []

    class Connection:
        call_count = 0

        def __del__(self):
            closed_counts.append(self.call_count)

    class Store(dict):
        def get(self, key):
            if not hasattr(local, "connection"):
                local.connection = Connection()
            local.connection.call_count += 1

    with capsule.CacheServer() as server:
        _, cache = open_cache(client, server, Store())
        assert cache.get_many(["a", "b", "c"]) == [None] * 3
    assert len(closed_counts) == 1 and closed_counts[0] >= 3


def test_cache_batches_survive_a_resize_and_a_move(client: capsule.Client) -> None:
    items = {f"key{index}": f"value{index}".encode() for index in range(3000)}
    with capsule.CacheServer() as server:
        allocation, cache = open_cache(client, server, None)
        cache.put_many(items)
        for word_count in (200_000, 10_000):
            assert cache.get_many([*items, "absent"]) == [*items.values(), None]
            client.resize_allocation(allocation, capsule.get_row_counts(allocation, word_count))
            client.move_allocation(allocation)
        assert cache.get_many(list(items)) == list(items.values())
        assert cache.hit_count > 0


def test_load_balancer_keeps_flows_across_a_pool_change(client: capsule.Client) -> None:
    backends = [capsule.Endpoint(), capsule.Endpoint()]
    allocation = client.create_allocation(
        capsule.LoadBalancer.make_tables(100_000), endpoints=[one.address for one in backends]
    )
    stop = threading.Event()

    def serve(index: int) -> None:
        while not stop.is_set():
            for forward in backends[index].poll(0.05):
                packet = capsule.LoadBalancer.parse_forward(forward)
                capsule.LoadBalancer.reply(backends[index], forward, packet.payload + b"%d" % index)

    threads = [threading.Thread(target=serve, args=(index,)) for index in range(2)]
    for backend, thread in zip(backends, threads, strict=True):
        backend.accept(allocation)
        thread.start()
    try:
        balancer = capsule.LoadBalancer(allocation, timeout=TIMEOUT_S)
        balancer.set_pool([1, 0])
        assert balancer.route(1, "to ") == capsule.RoutedPacket(1, 0, "new", b"to 0")
        balancer.set_pool([0, 1])
        assert balancer.route_many([(1, "to "), (2, "to ")]) == [
            capsule.RoutedPacket(1, 0, "pinned", b"to 0"),
            capsule.RoutedPacket(2, 1, "new", b"to 1"),
        ]
        balancer.remove_backend(backends[0].address)
        assert [packet.backend for packet in balancer.route_many([(1, ""), (2, "")])] == [1, 1]
        with pytest.raises(capsule.InvalidArgumentError, match="another index"):
            client.set_endpoints(allocation, [backends[1].address])
        balancer.set_backend(backends[0].address, 5)
        assert balancer.list_backends() == {backends[0].address: 5, backends[1].address: 1}
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def test_heavy_hitters_count_every_key_of_a_throttled_batch(
    cluster: CliRunner, client: capsule.Client
) -> None:
    cluster.run("tenant create slow --max-rate 20000")
    allocation = client.create_allocation(capsule.HeavyHitters.make_tables(50_000), tenant="slow")
    hitters = capsule.HeavyHitters(allocation, timeout=TIMEOUT_S)
    keys = [7 if index % 2 else index % 1000 for index in range(20_000)]
    hitters.add_many(keys)
    assert hitters.add(7, weight=5) >= 10_005

    report = hitters.read(client, reset=True)
    assert report.total == 20_005
    assert report.get_top_keys(1)[0][0] == 7
    assert all(report.get_estimate(key) >= n for key, n in collections.Counter(keys).items())
    assert hitters.read(client).total == 0
    with pytest.raises(capsule.InvalidArgumentError):
        capsule.Cache(allocation)


def test_heavy_hitters_take_string_keys_with_a_weight_each(client: capsule.Client) -> None:
    word_count = capsule.HeavyHitters.get_word_count(0.001, key_bytes=16)
    tables = capsule.HeavyHitters.make_tables(word_count, key_bytes=16)
    # With a random hash secret, two keys can share a candidate row, which lists only one of them.
    tables[1] = capsule.Table(
        tables[1].row_count,
        policy=tables[1].policy,
        array_count=tables[1].array_count,
        name="sketch:000102030405060708090a0b0c0d0e0f",
    )
    allocation = client.create_allocation(tables)
    hitters = capsule.HeavyHitters(allocation, timeout=TIMEOUT_S)
    hitters.add_many([bytes(16), "é", 7, "é"], [100, 20, 1, 30])
    for keys, weights in [([1, 2], [1]), ([1, "k" * 17], 1), ([1, 2], [1, 2**32])]:
        with pytest.raises(capsule.InvalidArgumentError):
            hitters.add_many(keys, weights)
    assert hitters.read(client).get_top_keys() == [(bytes(16), 100), ("é".encode(), 50), (7, 1)]


def test_daemon_threads_in_blocking_calls_let_the_interpreter_exit(cluster: CliRunner) -> None:
    source = """if True:
        import capsule, sys, threading, time

        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)  # Each blocking call takes the GIL back every 50 ms.

        sys.slow_exit = SlowExit()
        client = capsule.Client(sys.argv[1])
        tables = capsule.HeavyHitters.make_tables(1000)
        hitters = capsule.HeavyHitters(client.create_allocation(tables))
        for call, argument in [(capsule.Endpoint().poll, 60), (hitters.add_many, range(10**6))]:
            threading.Thread(target=call, args=[argument], daemon=True).start()
        while hitters.read(client).total == 0:
            pass
    """
    subprocess.run([sys.executable, "-c", source, cluster.profile_path], check=True, timeout=60)
