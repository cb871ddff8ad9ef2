"""Which epoch an operation runs in, and which handles an adoption affects."""

import asyncio

import pytest
from cli_runner import CliRunner, wait_until

import capsule
from capsule import aio

TIMEOUT_S = 20
COUNTER = capsule.Program(".array counts\n.result total\nadd_fetch total, counts[0], 1")


@pytest.fixture
def client(own_cluster: CliRunner):
    with capsule.Client(own_cluster.profile_path, timeout=TIMEOUT_S) as connected:
        yield connected


def crash_switch(cluster, allocation):
    """Returns once the next epoch serves."""
    cluster.run(f"fault kill switch:{allocation.info.switch_id}")
    wait_until(lambda: allocation.info.epoch == 2 and allocation.info.state == "serving")


def test_handles_that_were_opened_separately_adopt_separately(own_cluster, client):
    first = client.create_allocation([capsule.Table(1)])
    second = client.open_allocation(first.id)
    channel = capsule.Channel(timeout=TIMEOUT_S)
    assert channel.call(second, COUNTER).results == (1,)
    crash_switch(own_cluster, first)

    reopened = client.open_allocation(first.id)
    assert (reopened.epoch, reopened.notice, first.epoch) == (2, None, 1)
    first.adopt_epoch(2)
    assert channel.call(first, COUNTER).results == (1,)
    assert (second.epoch, second.notice.kind) == (1, "lost")
    with pytest.raises(capsule.StateLostError):
        channel.call(second, COUNTER)
    with pytest.raises(capsule.StateLostError):
        client.clear_memory(second)
    assert channel.call(reopened, COUNTER).results == (2,)
    second.adopt_epoch(2)
    assert channel.call(second, COUNTER).results == (3,)


def test_shard_adopts_with_the_handle_from_which_it_was_opened(own_cluster, client):
    first = client.create_allocation([capsule.Table(1)], shard_count=2)
    shard, unrelated = client.open_shards(first)[0], client.open_allocation(first.id)
    crash_switch(own_cluster, first)
    first.adopt_epoch(2)
    assert (shard.epoch, unrelated.epoch) == (2, 1)


def test_cache_of_a_lost_handle_reads_from_the_origin(client):
    with capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(10_000)
        served = client.create_allocation(tables, endpoints=[server.address])
        server.serve(served, {b"key": b"old"})
        lost_cache = capsule.Cache(client.open_allocation(served.id), timeout=TIMEOUT_S)
        client.clear_memory(served)
        wait_until(lambda: served.info.epoch == 2 and served.info.state == "serving")
        served.adopt_epoch(2)
        assert lost_cache.get("key") == b"old"
        with pytest.raises(capsule.StateLostError):
            lost_cache.put("key", "new")


def test_asyncio_operation_stays_in_the_epoch_of_its_call(own_cluster, client):
    async def run():
        async with aio.Client(own_cluster.profile_path, timeout=TIMEOUT_S) as control:
            allocation = await control.create_allocation(capsule.HeavyHitters.make_tables(1000))
            channel = aio.Channel(timeout=TIMEOUT_S)
            hitters = aio.HeavyHitters(allocation, timeout=TIMEOUT_S)
            # This task has queued its capsule. The coroutines have not even started.
            operations = [asyncio.create_task(hitters.add(1))]
            await asyncio.sleep(0)
            operations += [
                channel.call(allocation, COUNTER),
                hitters.add(1),
                hitters.read(control, reset=True),
                control.clear_memory(allocation),
                control.take_snapshot(allocation=allocation, clear=True),
            ]
            crash_switch(own_cluster, allocation)
            allocation.adopt_epoch(2)
            results = await asyncio.gather(*operations, return_exceptions=True)
            assert list(map(type, results)) == [capsule.StateLostError] * len(operations)
            assert await hitters.add(1) == 1

    asyncio.run(run())


def test_blocking_batch_stays_in_the_epoch_of_its_call(own_cluster, client):
    allocation = client.create_allocation(capsule.HeavyHitters.make_tables(1000))
    hitters = capsule.HeavyHitters(allocation, timeout=TIMEOUT_S)

    def generate_keys():
        yield 1
        crash_switch(own_cluster, allocation)
        allocation.adopt_epoch(2)

    with pytest.raises(capsule.StateLostError):
        hitters.add_many(generate_keys())
    assert hitters.add(1) == 1


def test_load_stays_in_the_epoch_of_its_call_while_it_reads_its_arrays(own_cluster, client):
    allocation = client.create_allocation([capsule.Table(1)])

    def generate_arrays():
        crash_switch(own_cluster, allocation)
        allocation.adopt_epoch(2)
        yield [1000]

    with pytest.raises(capsule.StateLostError):
        client.load_memory(allocation, generate_arrays())
    assert list(client.take_snapshot(allocation).arrays[0]) == [0]
