"""Estimates of hit ratios and elastic caches in Python and the command line, on a cluster."""

import itertools

import pytest
from cli_runner import CliRunner, wait_until

import capsule

TIMEOUT_S = 30
KEYS = [f"key-{index}" for index in range(1000)]


def test_estimates_tell_which_size_holds_the_keys(cluster: CliRunner) -> None:
    with capsule.Client(cluster.profile_path) as client, capsule.CacheServer() as server:
        allocation = client.create_allocation(
            capsule.Cache.make_tables(5000), name="sampled", endpoints=[server.address]
        )
        server.serve(allocation)
        plain_cache = capsule.Cache(allocation, timeout=TIMEOUT_S)
        plain_cache.get_many(KEYS)
        with pytest.raises(capsule.CapsuleError, match="sample_reads"):
            plain_cache.estimate_hit_ratios()

        cache = capsule.Cache(allocation, sample_reads=True, timeout=TIMEOUT_S)

        def is_warm() -> bool:
            assert cache.get_many(KEYS) == [None] * len(KEYS)
            try:
                return max(cache.estimate_hit_ratios().values()) > 0.8
            except capsule.CapsuleError:
                return False

        wait_until(is_warm)
        result = cluster.run_json("cache hit-ratios sampled")
        hit_ratios = {entry["word_count"]: entry["hit_ratio"] for entry in result["estimates"]}
        assert list(hit_ratios) == list(plain_cache.estimate_hit_ratios())
        # 256 rows.
        assert hit_ratios[result["word_count"]] < 0.3
        assert hit_ratios[max(hit_ratios)] > 0.8
        assert server.get_counters(allocation)["malformed_forwards"] == 0
        client.delete_allocation(allocation)


def test_an_elastic_cache_grows_for_its_keys_and_not_for_a_scan(cluster: CliRunner) -> None:
    store = {key.encode(): key.encode() for key in KEYS}
    with capsule.Client(cluster.profile_path) as client, capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(5000)
        allocation = client.create_allocation(
            tables, endpoints=[server.address], max_word_count=400_000
        )
        with pytest.raises(capsule.InvalidArgumentError, match="target_hit_ratio is 2"):
            server.serve(allocation, store, target_hit_ratio=2)
        server.serve(allocation, store, target_hit_ratio=0.95)
        cache = capsule.Cache(allocation, timeout=TIMEOUT_S)

        def read_keys() -> bool:
            earlier_count = cache.hit_count
            assert cache.get_many(KEYS) == list(store.values())
            # Larger sizes warm up sooner, so the first desire is too high.
            is_compact = allocation.info.tables[-1].row_count < 2000
            return is_compact and cache.hit_count - earlier_count > 0.9 * len(KEYS)

        wait_until(read_keys, timeout_s=300)

        scan_indexes = itertools.count()

        def scan_keys() -> bool:
            cache.get_many([str(index) for index in itertools.islice(scan_indexes, 2000)])
            return allocation.info.tables[-1].row_count == tables[-1].row_count

        wait_until(scan_keys, timeout_s=300)
        assert allocation.info.epoch == 1
        client.delete_allocation(allocation)


def test_the_owner_of_an_elastic_table_states_its_desire(cluster: CliRunner) -> None:
    assert "not direct" in cluster.run_failing("alloc create --max-words 9000")
    cluster.run("alloc create sketch --policy sketch --rows 1000 --max-words 9000")
    assert "max_word_count is 9000" in cluster.run_failing(
        "alloc update sketch --desired-words 9001"
    )
    assert "is elastic" in cluster.run_failing("alloc resize sketch --rows 2000")
    cluster.run("alloc update sketch --desired-words 6000")
    wait_until(lambda: cluster.run_json("alloc show sketch")["word_count"] == 6000)
    with capsule.Client(cluster.profile_path) as client:
        allocation = client.find_allocation("sketch")
        assert client.set_desired_word_count(allocation, 0).info.max_word_count == 9000
        wait_until(lambda: allocation.info.tables[0].row_count == 1000)
        client.delete_allocation(allocation)
