"""The same batches through every binding, against the rate limit and the origin's limits."""

import asyncio
import functools
import os
import subprocess
import time

import pytest
from harness import check_promise, start_fleet, try_call
from harness.go_programs import build_go_program

import capsule
from capsule import aio

TIMEOUT_S = 30
# The tenant's rate limit, the item count and the bytes of a value.
CASES = [
    # The writes outlast the burst.
    (3000, 2000, 5),
    # A value has more parts than the burst.
    (300, 3, 100_000),
    # The values exceed the 256 MiB that the origin transfers at once.
    (1_000_000, 300, 1 << 20),
]

# Writes and then reads all items at once. Arguments: ITEM_COUNT VALUE_BYTES.
GO_SOURCE = """
package main

import (
    "bytes"
    "capsule"
    "context"
    "fmt"
    "os"
    "strconv"
    "time"
)

func requireValue[T any](value T, err error) T {
    if err != nil {
        panic(err)
    }
    return value
}

func runConcurrently(count int, call func(key string) error) {
    results := make(chan error)
    for index := 0; index < count; index++ {
        go func(key string) { results <- call(key) }(strconv.Itoa(index))
    }
    for index := 0; index < count; index++ {
        requireValue(0, <-results)
    }
}

func main() {
    ctx := context.Background()
    count, size := requireValue(strconv.Atoi(os.Args[1])), requireValue(strconv.Atoi(os.Args[2]))
    client := requireValue(capsule.Connect(capsule.ClientOptions{Timeout: time.Minute}))
    channel := requireValue(capsule.OpenChannel(capsule.ChannelOptions{Timeout: 30 * time.Second}))
    cache := requireValue(channel.OpenCache(requireValue(client.FindAllocation(ctx, "cache"))))
    makeValue := func(key string) []byte { return bytes.Repeat([]byte(key), size/len(key)) }
    runConcurrently(count, func(key string) error { return cache.Put(ctx, key, makeValue(key), 0) })
    runConcurrently(count, func(key string) error {
        read, err := cache.Get(ctx, key)
        if err == nil && !bytes.Equal(read.Value, makeValue(key)) {
            return fmt.Errorf("key %s has a wrong value", key)
        }
        return err
    })
}
"""


def make_items(count, size):
    keys = (b"%d" % index for index in range(count))
    return {key: key * (size // len(key)) for key in keys}


def run_blocking_batch(_profile, allocation, count, size):
    cache, items = capsule.Cache(allocation, timeout=TIMEOUT_S), make_items(count, size)
    cache.put_many(items)
    assert cache.get_many(items) == list(items.values())


def run_asyncio_batch(_profile, allocation, count, size):
    cache, items = aio.Cache(allocation, timeout=TIMEOUT_S), make_items(count, size)
    asyncio.run(cache.put_many(items))
    assert asyncio.run(cache.get_many(items)) == list(items.values())


def run_asyncio_calls(_profile, allocation, count, size):
    cache, items = aio.Cache(allocation, timeout=TIMEOUT_S), make_items(count, size)

    async def run_calls():
        await asyncio.gather(*map(cache.put, items, items.values()))
        assert await asyncio.gather(*map(cache.get, items)) == list(items.values())

    asyncio.run(run_calls())


def run_go_calls(program, profile, _allocation, count, size):
    environment = os.environ | {"CAPSULE_PROFILE": str(profile)}
    result = subprocess.run(
        [program, str(count), str(size)], env=environment, capture_output=True, text=True
    )
    check_promise(result.returncode == 0, f"{count} values of {size} bytes: {result.stderr[:300]}")


def check_cases(run_case):
    fleet = start_fleet(1, allocator_count=1)
    for index, (rate, count, size) in enumerate(CASES):
        profile = fleet.create_tenant(f"tenant{index}", "--max-rate", rate)
        with capsule.Client(profile, timeout=60) as client, capsule.CacheServer() as server:
            allocation = client.create_allocation(
                capsule.Cache.make_tables(10_000), name="cache", endpoints=[server.address]
            )
            server.serve(allocation)
            _, error = try_call(run_case, profile, allocation, count, size)
            check_promise(error is None, f"{count} values of {size} bytes: {error}")


@pytest.mark.parametrize("run_case", [run_blocking_batch, run_asyncio_batch, run_asyncio_calls])
def test_python_completes_batches(run_case):
    check_cases(run_case)


def test_go_completes_concurrent_calls():
    check_cases(functools.partial(run_go_calls, build_go_program(GO_SOURCE)))


class SlowStore(dict):
    """A read takes longer than the interval after which a channel repeats it."""

    def get(self, *arguments):
        time.sleep(0.2)
        return super().get(*arguments)


def test_batch_of_slow_reads_outlasts_burst():
    profile = start_fleet(1, allocator_count=1).create_tenant("tenant", "--max-rate", 200)
    items = make_items(200, 5)
    with capsule.Client(profile, timeout=60) as client, capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(10_000)
        allocation = client.create_allocation(tables, endpoints=[server.address])
        server.serve_concurrently(allocation, [SlowStore(items)] * 16)
        values, error = try_call(capsule.Cache(allocation, timeout=TIMEOUT_S).get_many, items)
    check_promise(error is None, f"get_many failed: {error}")
    assert values == list(items.values())
