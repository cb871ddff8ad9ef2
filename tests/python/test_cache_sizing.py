"""Estimates of hit ratios in Python and the command line, on a cluster."""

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
