"""A close during a call of another thread, and a finalizer during a poll."""

import sys
import threading

import pytest
from harness import (
    check_promise,
    poll_until,
    run_in_background,
    start_fleet,
    start_python,
    try_call,
)

import capsule

# Python 3.11 collects garbage when it allocates an object, as `poll` does for each reply. Capsules
# of a deleted allocation complete in `submit`, so one `poll` returns them all.
FINALIZER_SOURCE = """
import gc, sys, capsule
client = capsule.Client(sys.argv[1], timeout=60)
allocation = client.create_allocation([capsule.Table(1)])
client.delete_allocation(allocation)
channel, program = capsule.Channel(), capsule.Program("reply")

class Session:
    def __init__(self):
        self.cycle = self

    def __del__(self):
        print("finalizing")
        channel.submit(allocation, program)

for _ in range(10000):
    channel.submit(allocation, program)
gc.collect()
Session()
assert len(channel.poll()) >= 10000
"""

# Each store closes the other server while that one's store is still running.
MUTUAL_CLOSE_SOURCE = """
import contextlib, sys, threading, capsule
client = capsule.Client(sys.argv[1], timeout=60)
servers, barrier = [capsule.CacheServer(), capsule.CacheServer()], threading.Barrier(2)

class ClosingStore(dict):
    def __init__(self, index):
        self.index, self.is_called = index, False

    def __setitem__(self, key, value):
        if not self.is_called:
            self.is_called = True
            if sys.argv[2] == "own":
                servers[self.index].close()
            barrier.wait()
            servers[1 - self.index].close()

for index, server in enumerate(servers):
    tables, store = capsule.Cache.make_tables(1000), ClosingStore(index)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    server.serve(allocation, store)
    while not store.is_called:
        with contextlib.suppress(capsule.CapsuleError):
            capsule.Cache(allocation).put("key", "value")
print("closing")
for server in servers:
    server.close()
"""


def test_close_of_a_cache_server_waits_although_another_thread_calls_it():
    client, server = start_fleet(1).connect_client(), capsule.CacheServer()
    tables = capsule.Cache.make_tables(1000)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    write_started, write_allowed, call_started = (threading.Event() for _ in range(3))

    class BlockingStore(dict):
        def __setitem__(self, key, value):
            write_started.set()
            write_allowed.wait()
            super().__setitem__(key, value)

    def get_counters():
        call_started.set()
        return server.get_counters(allocation)

    def close_and_copy_store():
        server.close()
        return dict(store)

    store = BlockingStore()
    server.serve(allocation, store)
    cache = capsule.Cache(allocation)
    while not write_started.is_set():
        try_call(cache.put, "key", "value")
    # The thread then keeps the GIL from `call_started.set` until it is inside the server's method.
    sys.setswitchinterval(300)
    counters = run_in_background(get_counters)
    call_started.wait()

    saved_store = run_in_background(close_and_copy_store)
    poll_until(saved_store.done, 15)
    write_allowed.set()

    counters.result()
    check_promise(saved_store.result() == store, "the origin wrote to its store after close")


def test_finalizer_can_submit_during_poll():
    process = start_python(FINALIZER_SOURCE, start_fleet(1).profile)
    assert process.stdout.readline() == "finalizing\n"
    check_promise(poll_until(lambda: process.poll() is not None, 10), "poll did not return")
    assert process.returncode == 0


@pytest.mark.parametrize("first_server", ["own", "other"])
def test_two_stores_can_close_both_servers(first_server):
    process = start_python(MUTUAL_CLOSE_SOURCE, start_fleet(1).profile, first_server)
    assert process.stdout.readline() == "closing\n"
    check_promise(poll_until(lambda: process.poll() is not None, 20), "close did not return")
    assert process.returncode == 0
