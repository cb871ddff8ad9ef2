"""What a batch that raises has done, for both the blocking and the asyncio interface."""

import asyncio
import threading
import time

import pytest
from cli_runner import CliRunner

import capsule
from capsule import aio

TIMEOUT_S = 20


class SlowStore(dict):
    """Refuses the key "refused" while a write of the key "slow" is in progress."""

    def __init__(self):
        super().__init__()
        self.has_slow_write = threading.Event()

    def __setitem__(self, key, value):
        if key == b"refused":
            self.has_slow_write.wait(TIMEOUT_S)
            raise OSError("refused")
        if key == b"slow":
            self.has_slow_write.set()
            time.sleep(0.5)
        super().__setitem__(key, value)


@pytest.fixture
def served(cluster: CliRunner):
    store = SlowStore()
    with capsule.Client(cluster.profile_path) as client, capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(10_000)
        allocation = client.create_allocation(tables, endpoints=[server.address])
        server.serve_concurrently(allocation, [store] * 2)
        yield allocation, store


@pytest.fixture(params=[capsule.Cache, aio.Cache], ids=["blocking", "asyncio"])
def call_cache(request, served):
    cache = request.param(served[0], timeout=TIMEOUT_S)
    with asyncio.Runner() as runner:

        def call(method, *arguments):
            result = getattr(cache, method)(*arguments)
            return runner.run(result) if asyncio.iscoroutine(result) else result

        yield call


@pytest.mark.parametrize("valid_count", [1, 5000])
@pytest.mark.parametrize(
    "item", [("k" * 251, "value"), ("key", "v" * (2**20 + 1))], ids=["key", "value"]
)
def test_batch_with_an_invalid_item_writes_nothing(served, call_cache, valid_count, item):
    items = dict([*((str(index), "value") for index in range(valid_count)), item])
    with pytest.raises(capsule.InvalidArgumentError):
        call_cache("put_many", items)
    assert call_cache("get", "0") is None
    assert not served[1]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_batch_has_ended_when_it_raises(served, call_cache):
    with pytest.raises(capsule.CapsuleError):
        call_cache("put_many", {"refused": "value", "slow": "value"})
    assert served[1] == {b"slow": b"value"}


@pytest.mark.parametrize("method", ["get_many", "invalidate_many"])
def test_one_key_is_no_list_of_keys(call_cache, method):
    for key in ("user:1", b"user:1"):
        with pytest.raises(TypeError):
            call_cache(method, key)


def test_one_key_is_no_list_of_heavy_hitters(cluster: CliRunner):
    with capsule.Client(cluster.profile_path) as client:
        allocation = client.create_allocation(capsule.HeavyHitters.make_tables(1000, key_bytes=8))
        for key in ("/a", b"/a", bytearray(b"/a")):
            with pytest.raises(TypeError):
                capsule.HeavyHitters(allocation).add_many(key)


def test_cancelled_call_that_was_not_sent_does_not_run(served):
    async def run():
        cache = aio.Cache(served[0], timeout=TIMEOUT_S)
        put = asyncio.create_task(cache.put("key", "value"))
        await asyncio.sleep(0)
        put.cancel()
        await asyncio.sleep(0.3)
        assert await cache.get("key") is None

    asyncio.run(run())
