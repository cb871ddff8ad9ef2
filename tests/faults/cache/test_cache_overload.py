"""An origin whose store is slower than its clients spends no time on those that have left."""

import os
import signal
import time

import pytest
from cache.test_cache_fencing import create_cache
from harness import check_promise, known_bug, run_in_background, start_fleet, start_python, try_call

import capsule

STORE_LATENCY_S = 0.02
# The value of a key is the number of other keys that the store has been asked for.
COUNTING_ORIGIN_SOURCE = """
import sys, capsule
keys = set()
class Store(dict):
    def get(self, key):
        keys.add(key)
        return b"%d" % (len(keys) - 1)
client, server = capsule.Client(sys.argv[1]), capsule.CacheServer("127.0.0.1:9000")
server.serve(client.open_allocation(int(sys.argv[2])), Store())
print()
input()
"""


class CountingStore:
    def __init__(self):
        self.keys = set()

    def get(self, key):
        self.keys.add(key)
        time.sleep(STORE_LATENCY_S)
        return key

    def __setitem__(self, key, value):
        self.get(key)


def serve_slow_store(uses_udp):
    if uses_udp:
        os.environ["CAPSULE_TRANSPORT"] = "udp"
    client = start_fleet(2, allocator_count=1).connect_client()
    server, store = capsule.CacheServer(), CountingStore()
    allocation = create_cache(client, server.address)
    server.serve(allocation, store)
    return server, store, allocation


def send_requests(cache, operation, request_count, client_index=0):
    keys = [b"%d:%d" % (client_index, index) for index in range(request_count)]
    if operation == "read":
        assert cache.get_many(keys) == keys
    else:
        cache.put_many(dict.fromkeys(keys, b"value"))


@pytest.mark.parametrize("uses_udp", [False, True])
@pytest.mark.parametrize("operation", ["read", "write"])
def test_origin_drops_requests_that_have_timed_out(operation, uses_udp):
    _server, store, allocation = serve_slow_store(uses_udp)

    # The store needs 10 s for them.
    calls = [
        run_in_background(try_call, send_requests, capsule.Cache(allocation), operation, 25, index)
        for index in range(20)
    ]
    errors = [call.result()[1] for call in calls]
    assert any(errors)

    cache = capsule.Cache(allocation, timeout=60)
    cache.put("last", "value")
    assert cache.get("other") == b"other"
    check_promise(len(store.keys) < 250, f"the store served {len(store.keys)} keys")


@pytest.mark.parametrize("uses_udp", [False, True])
@pytest.mark.parametrize("operation", ["read", "write"])
def test_origin_serves_every_request_of_a_client_with_a_long_timeout(operation, uses_udp):
    _server, store, allocation = serve_slow_store(uses_udp)

    send_requests(capsule.Cache(allocation, timeout=60), operation, 100)

    assert len(store.keys) == 100


@known_bug("B531")
def test_origin_drops_requests_that_have_timed_out_during_its_pause(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1, allocator_count=1)
    allocation = create_cache(fleet.connect_client(), "127.0.0.1:9000")
    origin = start_python(COUNTING_ORIGIN_SOURCE, fleet.profile, allocation.id)
    assert origin.stdout.readline()
    cache = capsule.Cache(allocation, timeout=60)
    assert cache.get("first") == b"0"
    origin.send_signal(signal.SIGSTOP)
    os.waitpid(origin.pid, os.WUNTRACED)
    _, error = try_call(send_requests, capsule.Cache(allocation), "read", 20)
    assert error is not None
    origin.send_signal(signal.SIGCONT)

    for index in range(3):
        overdue_count = int(cache.get(f"later{index}")) - 1 - index
    check_promise(overdue_count == 0, f"the store served {overdue_count} overdue reads")
