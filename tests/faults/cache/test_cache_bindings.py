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


# Reads while 400 large writes wait for a store that never returns.
GO_BLOCKED_WRITES_SOURCE = """
package main

import (
    "capsule"
    "context"
    "strconv"
    "time"
)

type blockedStore struct{ writes chan string }

func (blockedStore) Read(string) (capsule.Item, bool, error) {
    return capsule.Item{Value: make([]byte, 2000)}, true, nil
}
func (s blockedStore) Write(key string, _ capsule.Item) error { s.writes <- key; select {} }
func (blockedStore) Delete(string) error                      { return nil }

func requireValue[T any](value T, err error) T {
    if err != nil {
        panic(err)
    }
    return value
}

func main() {
    ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
    defer cancel()
    client := requireValue(capsule.Connect(capsule.ClientOptions{Timeout: time.Minute}))
    server := requireValue(capsule.StartCacheServer("127.0.0.1:0"))
    allocation := requireValue(client.CreateAllocation(ctx, capsule.Spec{
        Layout: capsule.CacheTables{WordCount: 10000}, Endpoints: []string{server.Address()}}))
    store := blockedStore{make(chan string, 400)}
    requireValue(0, server.Serve(ctx, allocation, store))
    channel := requireValue(capsule.OpenChannel(capsule.ChannelOptions{Timeout: time.Hour}))
    cache := requireValue(channel.OpenCache(allocation))
    for index := 0; index < 400; index++ {
        go cache.Put(context.Background(), strconv.Itoa(index), make([]byte, 1<<16), 0)
    }
    <-store.writes
    for index := 0; index < 100; index++ {
        requireValue(cache.Get(ctx, "other"))
    }
}
"""


def test_go_reads_while_large_writes_wait():
    program = build_go_program(GO_BLOCKED_WRITES_SOURCE)
    environment = os.environ | {"CAPSULE_PROFILE": start_fleet(1, allocator_count=1).profile}
    result = subprocess.run([program], env=environment, capture_output=True, text=True)
    check_promise(result.returncode == 0, f"a read failed: {result.stderr[:300]}")


def test_cancelled_writes_leave_room_for_a_large_read():
    client = start_fleet(1, allocator_count=1).connect_client(timeout=60)

    async def cancel_writes(cache):
        for _ in range(4000):
            write = asyncio.create_task(cache.put("cancelled", bytes(1 << 20)))
            # In these two turns of the loop, the write starts and sends its first parts.
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            write.cancel()
            await cache.get("large")

    with capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(10_000)
        allocation = client.create_allocation(tables, endpoints=[server.address])
        server.serve(allocation, {b"large": bytes(2000)})
        _, error = try_call(asyncio.run, cancel_writes(aio.Cache(allocation, timeout=600)))
    check_promise(error is None, f"the read failed: {error}")
