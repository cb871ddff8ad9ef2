"""capsule.aio, on a cluster."""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable

import pytest
from cli_runner import CliRunner, wait_until

import capsule
from capsule import aio

TIMEOUT_S = 20
COUNT_SOURCE = """
.array    counts
.argument index
.result   total
add_fetch total, counts[index], 1
"""


def run_with_client(cluster: CliRunner, test: Callable[[aio.Client], Awaitable[None]]) -> None:
    async def run() -> None:
        async with aio.Client(cluster.profile_path, timeout=TIMEOUT_S) as client:
            await test(client)

    asyncio.run(run())


def test_concurrent_calls_each_run_once_across_a_move(cluster: CliRunner) -> None:
    channel, program = aio.Channel(timeout=TIMEOUT_S), capsule.Program(COUNT_SOURCE)

    async def test(client: aio.Client) -> None:
        allocation = await client.create_allocation([capsule.Table(4)])
        move = asyncio.create_task(client.move_allocation(allocation))
        replies = await asyncio.gather(
            *(channel.call(allocation, program, [1]) for _ in range(5000))
        )
        assert sorted(reply.results[0] for reply in replies) == list(range(1, 5001))
        assert (await move).moved
        with pytest.raises(capsule.FaultError):
            await channel.call(allocation, program, {"index": 4})
        assert (await client.take_snapshot(allocation)).arrays[0][1] == 5000

    # The channel works in a second loop too.
    for _ in range(2):
        run_with_client(cluster, test)


def test_cache_does_not_block_the_loop(cluster: CliRunner) -> None:
    is_released = threading.Event()

    class Store(dict[bytes, bytes]):
        def __setitem__(self, key: bytes, value: bytes) -> None:
            if key == b"slow":
                is_released.wait()
            super().__setitem__(key, value)

    async def test(client: aio.Client) -> None:
        tables = capsule.Cache.make_tables(50_000)
        allocation = await client.create_allocation(tables, endpoints=[server.address])
        await asyncio.to_thread(server.serve_concurrently, allocation, [Store()] * 2)
        cache = aio.Cache(allocation, timeout=TIMEOUT_S)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cache.put("slow", "value"), 0.05)
        items = {b"%d" % size: os.urandom(size) for size in (0, 8, 1000, 1 << 20)}
        await cache.put_many(items)
        is_released.set()
        while cache.hit_count < 6:
            assert await cache.get_many([*items, "absent"]) == [*items.values(), None]
        await cache.delete("8")
        await cache.invalidate_many(["8", "0"])
        assert await cache.get("8") is None
        for call in (cache.get, cache.invalidate):
            with pytest.raises(capsule.InvalidArgumentError, match="key_bytes"):
                await call("k" * 251)

    with capsule.CacheServer() as server:
        try:
            run_with_client(cluster, test)
        finally:
            is_released.set()


def test_balancer_and_its_backend_share_a_loop(cluster: CliRunner) -> None:
    backend = aio.Endpoint()

    async def answer_packets() -> None:
        while True:
            for forward in await backend.receive():
                capsule.LoadBalancer.reply(backend, forward, forward.payload.upper())

    async def test(client: aio.Client) -> None:
        allocation = await client.create_allocation(capsule.LoadBalancer.make_tables(50_000))
        backend.accept(allocation)
        task = asyncio.create_task(answer_packets())
        balancer = await aio.LoadBalancer.open(allocation, timeout=TIMEOUT_S)
        await balancer.set_backend(backend.address)
        assert balancer.list_backends() == {backend.address: 1}
        packets = await asyncio.gather(*(balancer.route(flow, f"p{flow}") for flow in range(300)))
        assert [packet.payload for packet in packets] == [b"P%d" % flow for flow in range(300)]
        task.cancel()

    run_with_client(cluster, test)


def test_heavy_hitters_count_exactly(cluster: CliRunner) -> None:
    async def test(client: aio.Client) -> None:
        # At this depth a row lists two keys, so the random hash secret cannot hide one.
        tables = capsule.HeavyHitters.make_tables(50_000, depth=8, key_bytes=8)
        counter = aio.HeavyHitters(await client.create_allocation(tables), timeout=TIMEOUT_S)
        await asyncio.gather(*(counter.add("key", 2) for _ in range(500)))
        assert await counter.add(7) == 1
        with pytest.raises(capsule.InvalidArgumentError):
            await counter.add("a longer key")
        assert (await counter.read(client)).get_top_keys(2) == [(b"key", 1000), (7, 1)]

    run_with_client(cluster, test)


def test_cancelled_wait_loses_no_notice(cluster: CliRunner) -> None:
    async def test(client: aio.Client) -> None:
        allocation = await client.create_allocation(capsule.Cache.make_tables(1000))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.wait_for_notice(), 0.01)
        await client.clear_memory(allocation)
        async for notice in client.iterate_notices():
            if notice.kind == "lost":
                assert (notice.allocation_id, notice.epoch) == (allocation.id, 2)
                break
        await client.close()
        with pytest.raises(capsule.CapsuleError, match="closed"):
            async for _ in client.iterate_notices():
                pass

    run_with_client(cluster, test)


def test_metadata_is_written_by_compare_and_set(cluster: CliRunner) -> None:
    async def test(client: aio.Client) -> None:
        allocation = await client.create_allocation([capsule.Table(1)], metadata=b"\xff\0")
        info = allocation.info
        assert info.metadata == b"\xff\0"
        await client.set_metadata(allocation, "new", expected_version=info.metadata_version)
        with pytest.raises(capsule.CapsuleError) as conflict:
            await client.set_metadata(allocation, "late", expected_version=info.metadata_version)
        assert (conflict.value.code, allocation.info.metadata) == ("aborted", b"new")

    run_with_client(cluster, test)


def test_cancelled_reset_loses_no_counts(cluster: CliRunner) -> None:
    async def test(client: aio.Client) -> None:
        allocation = await client.create_allocation(capsule.HeavyHitters.make_tables(1000))
        hitters = aio.HeavyHitters(allocation, timeout=TIMEOUT_S)
        await hitters.add(1, 7)
        cancelled = asyncio.create_task(hitters.read(client, reset=True))
        await asyncio.sleep(0)
        # The loop is blocked, so the task cannot take its result.
        wait_until(lambda: capsule.HeavyHitters(allocation).read(client.blocking).total == 0)
        cancelled.cancel()
        async with asyncio.timeout(TIMEOUT_S):
            while (total := (await hitters.read(client, reset=True)).total) == 0:
                pass
        assert (total, (await hitters.read(client, reset=True)).total) == (7, 0)

    run_with_client(cluster, test)
