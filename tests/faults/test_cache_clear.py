"""A cache whose memory is cleared, together with the switch's record of its origin."""

import time
from pathlib import Path

import pytest
from harness import check_promise, run_in_background, start_fleet, start_python

import capsule

# Its store is a directory. A write waits until the file "resume" exists.
ORIGIN_SOURCE = """
import pathlib, sys, time, capsule
class FileStore:
    def get(self, key):
        return pathlib.Path(key.decode()).read_bytes()
    def __setitem__(self, key, value):
        print("writing")
        while not pathlib.Path("resume").exists():
            time.sleep(0.01)
        pathlib.Path(key.decode()).write_bytes(value)
client, server = capsule.Client(sys.argv[1]), capsule.CacheServer()
print(server.address)
server.serve(client.open_allocation(int(input())), FileStore())
print("serving")
input()
"""


def start_origin(fleet):
    process = start_python(ORIGIN_SOURCE, fleet.profile)
    return process, process.stdout.readline().strip()


def serve_cache(origin, allocation):
    print(allocation.id, file=origin.stdin, flush=True)
    assert origin.stdout.readline() == "serving\n"


@pytest.mark.parametrize("is_created_with_endpoint", [False, True])
def test_write_of_an_earlier_origin_is_seen_after_a_clear(is_created_with_endpoint):
    fleet = start_fleet(2, allocator_count=1)
    (first, first_address), (second, second_address) = start_origin(fleet), start_origin(fleet)
    client = fleet.connect_client()
    endpoints = [first_address] * is_created_with_endpoint
    allocation = client.create_allocation(capsule.Cache.make_tables(5000), endpoints=endpoints)
    client.set_endpoints(allocation, [first_address])
    Path("key").write_text("old")
    serve_cache(first, allocation)
    write = run_in_background(capsule.Cache(allocation, timeout=60).put, "key", "new")
    assert first.stdout.readline() == "writing\n"

    fleet.run_cli("alloc", "clear", f"{allocation.id:016x}")
    client.set_endpoints(allocation, [second_address])
    serve_cache(second, allocation)
    cache = capsule.Cache(allocation)
    for _ in range(10):
        assert cache.get("key") == b"old"
        time.sleep(0.01)
    Path("resume").touch()
    write.result()

    check_promise(cache.get("key") == b"new", "the cache serves the overwritten value")
