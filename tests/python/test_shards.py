"""Sharded allocations in Python and the command line, on a cluster."""

import asyncio

import pytest
from cli_runner import CliRunner, wait_until

import capsule
from capsule import aio

TIMEOUT_S = 30
KEYS = [f"key-{index}" for index in range(40)]


def test_one_origin_serves_every_shard(cluster: CliRunner) -> None:
    store: dict[bytes, bytes] = {}
    with capsule.Client(cluster.profile_path) as client, capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(50_000)
        client.create_allocation(tables, name="items", endpoints=[server.address], shard_count=3)
        shards = client.open_shards(client.find_allocation("items"))
        assert [shard.info.shard_index for shard in shards] == [0, 1, 2]
        assert len({shard.info.switch_id for shard in shards}) == 3
        server.serve_shards(shards, store)
        caches = capsule.Sharded(
            capsule.Cache(shard, admission_probability=1, timeout=TIMEOUT_S) for shard in shards
        )
        for key in KEYS:
            caches.get_shard(key).put(key, key)

        def read_every_key() -> bool:
            assert all(caches.get_shard(key).get(key) == key.encode() for key in KEYS)
            return all(cache.hit_count > 0 for cache in caches.shards)

        wait_until(read_every_key)
        assert len(store) == len(KEYS)
        with pytest.raises(capsule.InvalidArgumentError, match="belongs to shard"):
            caches.shards[(capsule.get_shard_index("key", 3) + 1) % 3].put("key", "value")
        with pytest.raises(capsule.InvalidArgumentError, match="is shard 1 of"):
            client.delete_allocation(shards[1])
        client.delete_allocation(shards[0])
        with pytest.raises(capsule.NotFoundError):
            client.open_shards(shards[2])


def test_heavy_hitters_count_each_key_on_one_shard(cluster: CliRunner) -> None:
    async def count_keys() -> list[int]:
        async with aio.Client(cluster.profile_path) as client:
            tables = capsule.HeavyHitters.make_tables(50_000)
            shards = await client.open_shards(await client.create_allocation(tables, shard_count=2))
            counters = capsule.Sharded(
                aio.HeavyHitters(shard, timeout=TIMEOUT_S) for shard in shards
            )
            for key in range(40):
                await counters.get_shard(key).add(key)
            return [(await counter.read(client)).total for counter in counters.shards]

    indexes = [capsule.get_shard_index(key.to_bytes(8, "little"), 2) for key in range(40)]
    assert asyncio.run(count_keys()) == [indexes.count(0), indexes.count(1)]


def test_command_line_creates_and_deletes_every_shard(cluster: CliRunner) -> None:
    cluster.run("alloc create counters --rows 10 --shards 2")
    assert "counters[1/2]" in cluster.run("alloc list")[0]
    assert "has 2 shards" in cluster.run("alloc update counters --rotate-token", exit_code=1)[1]
    cluster.run("alloc delete counters")
    assert "counters" not in cluster.run("alloc list")[0]


def test_bad_counts_and_sizes_get_an_error_and_create_nothing(cluster: CliRunner) -> None:
    with capsule.Client(cluster.profile_path) as client:
        ids = {info.id for info in client.list_allocations()}
        for row_count, shard_count, message in [
            (10, 65, "shard_count is 65; the limit is 64"),
            (10, 2**32 - 1, "the limit is 64"),
            (0, 2, "row_count 0"),
            (2**31, 2, "row"),
        ]:
            with pytest.raises(capsule.InvalidArgumentError, match=message):
                client.create_allocation([capsule.Table(row_count)], shard_count=shard_count)
            command = f"alloc create counters --rows {row_count} --shards {shard_count}"
            assert message in cluster.run(command, exit_code=1)[1]
        with pytest.raises(capsule.RefusedError, match="each of the 64 shards needs"):
            client.create_allocation([capsule.Table(10)], shard_count=64)
        for shard_count in (-1, 2**32):
            with pytest.raises((TypeError, ValueError), match="shard_count"):
                client.create_allocation([capsule.Table(10)], shard_count=shard_count)
            command = f"alloc create counters --rows 10 --shards {shard_count}"
            assert "--shards" in cluster.run(command, exit_code=2)[1]
        assert {info.id for info in client.list_allocations()} == ids
