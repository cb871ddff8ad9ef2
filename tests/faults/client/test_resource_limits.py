"""Each call that starts a thread or opens a descriptor fails in turn, in every binding.

A program reads a number N. From its Nth such call on, all fail until it gets an error, after which
it repeats that step with the same objects. It serves a cache, writes N, reads it, and closes
everything. It then prints the value and whether a call has failed.

With "c_memory", allocations of memory fail instead, and the program only opens and closes objects.
"c_memory_calls" runs all steps in that way.
"""

import os
import sys
from pathlib import Path

import pytest
from harness import (
    check_promise,
    get_program_path,
    known_bug,
    poll_until,
    run_in_background,
    start_fleet,
    start_process,
)
from harness.go_programs import build_go_program

import capsule

PYTHON_SOURCE = """
import asyncio, capsule, ctypes, gc, inspect, sys, time
from capsule import aio
plugin = ctypes.CDLL(None)
plugin.unlimit_resources.restype = ctypes.c_bool
binding = aio if sys.argv[1] == "asyncio" else capsule

async def retry_call(function, *arguments, **options):
    while True:
        try:
            result = function(*arguments, **options)
            return await result if inspect.isawaitable(result) else result
        except capsule.CapsuleError:
            plugin.unlimit_resources()
            time.sleep(0.01)

async def use_library(call_count):
    plugin.limit_resources(call_count)
    options = {} if binding is aio else {"on_notice": id}
    client = await retry_call(binding.Client, timeout=0.5, **options)
    allocation = await retry_call(client.find_allocation, "cache")
    server = await retry_call(capsule.CacheServer)
    await retry_call(client.set_endpoints, allocation, [server.address])
    await retry_call(server.serve, allocation, {})
    await retry_call(binding.Endpoint)
    cache = await retry_call(binding.Cache, allocation)
    await retry_call(cache.put, "key", str(call_count))
    value = await retry_call(cache.get, "key")
    server.close()
    await retry_call(client.close)
    return f"{value.decode()} {plugin.unlimit_resources():d}"

for line in sys.stdin:
    result = asyncio.run(use_library(int(line)))
    gc.collect()
    print(result)
"""

GO_SOURCE = """
package main

/*
#include <dlfcn.h>
#include <stdbool.h>
static void limit(int count) { ((void (*)(int))dlsym(0, "limit_resources"))(count); }
static int unlimit() { return ((bool (*)(void))dlsym(0, "unlimit_resources"))(); }
*/
import "C"

import (
    "capsule"
    "context"
    "fmt"
    "sync/atomic"
    "time"
)

type store struct{ item atomic.Value }

func (s *store) Read(string) (capsule.Item, bool, error) {
    item, isFound := s.item.Load().(capsule.Item)
    return item, isFound, nil
}
func (s *store) Write(_ string, item capsule.Item) error { s.item.Store(item); return nil }
func (s *store) Delete(string) error                     { return nil }

func retryCall[T any](call func() (T, error)) T {
    for {
        if result, err := call(); err == nil {
            return result
        }
        C.unlimit()
        time.Sleep(10 * time.Millisecond)
    }
}

func useLibrary(value string) string {
    ctx := context.Background()
    client := retryCall(func() (*capsule.Client, error) {
        return capsule.Connect(capsule.ClientOptions{Timeout: 500 * time.Millisecond})
    })
    defer client.Close()
    allocation := retryCall(func() (*capsule.Allocation, error) {
        return client.FindAllocation(ctx, "cache")
    })
    server := retryCall(func() (*capsule.CacheServer, error) {
        return capsule.StartCacheServer("127.0.0.1:0")
    })
    defer server.Close()
    addresses := []string{server.Address()}
    retryCall(func() (any, error) { return nil, client.SetEndpoints(ctx, allocation, addresses) })
    retryCall(func() (any, error) { return nil, server.Serve(ctx, allocation, &store{}) })
    channel := retryCall(func() (*capsule.Channel, error) {
        return capsule.OpenChannel(capsule.ChannelOptions{})
    })
    defer channel.Close()
    cache := retryCall(func() (*capsule.Cache, error) { return channel.OpenCache(allocation) })
    retryCall(func() (any, error) { return nil, cache.Put(ctx, "key", []byte(value), 0) })
    read := retryCall(func() (capsule.CacheRead, error) { return cache.Get(ctx, "key") })
    return string(read.Value)
}

func main() {
    var callCount int
    for _, err := fmt.Scan(&callCount); err == nil; _, err = fmt.Scan(&callCount) {
        C.limit(C.int(callCount))
        value := useLibrary(fmt.Sprint(callCount))
        fmt.Println(value, C.unlimit())
    }
}
"""


def make_command(binding):
    if binding in ("c", "c_memory", "cpp"):
        return [get_program_path("limited_tenant"), binding]
    if binding == "c_memory_calls":
        return make_command("c")
    if binding == "go":
        return [build_go_program(GO_SOURCE)]
    return [sys.executable, "-u", "-c", PYTHON_SOURCE, binding]


def list_library_resources(pid):
    """Go's runtime opens pipes and an epoll instance of its own."""
    try:
        names = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/comm")]
        files = [str(path.readlink()) for path in Path(f"/proc/{pid}/fd").iterdir()]
    except OSError as error:
        return [error]
    return [name for name in names if name.startswith("capsule-")] + [
        name for name in files if any(kind in name for kind in ("socket:", "eventfd", "timerfd"))
    ]


@pytest.mark.parametrize(
    "binding",
    [
        "cpp",
        "c",
        "c_memory",
        pytest.param("c_memory_calls", marks=known_bug("B995")),
        "go",
        "python",
        "asyncio",
    ],
)
def test_program_recovers_from_each_failed_acquisition(binding):
    fleet = start_fleet(1, allocator_count=1)
    client = fleet.connect_client(timeout=60)
    for name in ("cache", "second_cache"):
        client.create_allocation(capsule.Cache.make_tables(20_000), name=name)
    pool = client.create_allocation(capsule.LoadBalancer.make_tables(20_000), name="pool")
    capsule.LoadBalancer(pool, timeout=60).set_backend("127.0.0.1:9000")
    command = make_command(binding)
    environment = os.environ | {
        "CAPSULE_PROFILE": fleet.profile,
        "LD_PRELOAD": str(get_program_path("resource_limit")),
    }
    if binding == "go":
        environment["EXEMPT_PROGRAM_THREADS"] = "1"
    if binding.startswith("c_memory"):
        environment["LIMIT_MEMORY"] = "1"
    process = start_process(*command, env=environment)
    for call_count in range(1000):
        print(call_count, file=process.stdin, flush=True)
        output = run_in_background(process.stdout.readline).result(timeout=60).split()
        check_promise(output, f"the program has ended with call {call_count} failing")
        assert output[:1] == [str(call_count)]
        # A detached thread has no name before it runs, so it can appear after an empty list.
        is_released = poll_until(lambda: not list_library_resources(process.pid), 30, 0.01)
        assert is_released, list_library_resources(process.pid)
        if output[1] == "0":
            break
    assert 20 < call_count < 999
