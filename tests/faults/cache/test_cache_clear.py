"""A cache whose memory is cleared, together with the switch's record of its origin."""

import os
import time
from pathlib import Path

import pytest
from cache.test_cache_fencing import clear_cache, create_cache
from harness import (
    SILENCE_RULE,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    run_in_background,
    start_fleet,
    start_python,
    try_call,
    wait_until,
)
from harness.network import add_nft_rules, run_nft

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
def adopt_epoch(notice):
    if notice.kind == "lost":
        allocation.adopt_epoch(notice.epoch)
client, server = capsule.Client(sys.argv[1], on_notice=adopt_epoch), capsule.CacheServer()
print(server.address)
allocation = client.open_allocation(int(input()))
server.serve(allocation, FileStore())
print("serving")
input()
"""


# Its store is in memory, and it adopts each epoch. A packet filter can match its group ID.
ADOPTING_ORIGIN_SOURCE = """
import os, sys, capsule
os.setgid(4242)
def adopt_epoch(notice):
    if notice.kind == "lost":
        allocation.adopt_epoch(notice.epoch)
client, server = capsule.Client(sys.argv[1], on_notice=adopt_epoch), capsule.CacheServer()
print(server.address)
allocation = client.open_allocation(int(input()))
server.serve(allocation, {b"key": b"old"})
print("serving")
input()
"""


def start_origin(fleet, source=ORIGIN_SOURCE):
    process = start_python(source, fleet.profile)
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

    clear_cache(client, allocation)
    client.set_endpoints(allocation, [second_address])
    serve_cache(second, allocation)
    cache = capsule.Cache(allocation)
    for _ in range(10):
        assert cache.get("key") == b"old"
        time.sleep(0.01)
    wait_until(lambda: cache.get("key") == b"old" and cache.hit_count > 0)
    # The write is never acknowledged, because its epoch has ended.
    assert isinstance(write.exception(), capsule.StateLostError)
    Path("resume").touch()

    check_promise(poll_until(lambda: cache.get("key") == b"new", 10), "the write is never seen")
    values = {cache.get("key") for _ in range(10)}
    check_promise(values == {b"new"}, "the cache serves the overwritten value")


@pytest.mark.usefixtures("each_network_transport")
def test_reads_stay_linearizable_if_a_write_lands_after_a_clear_without_an_invalidation():
    fleet = start_fleet(2, allocator_count=1)
    (first, first_address), (second, second_address) = start_origin(fleet), start_origin(fleet)
    client = fleet.connect_client()
    allocation = create_cache(client, first_address)
    Path("key").write_text("old")
    serve_cache(first, allocation)
    run_in_background(try_call, capsule.Cache(allocation, timeout=60).put, "key", "new")
    assert first.stdout.readline() == "writing\n"
    first.kill()
    clear_cache(client, allocation)
    client.set_endpoints(allocation, [second_address])
    serve_cache(second, allocation)
    cache = capsule.Cache(allocation, timeout=3)
    wait_until(lambda: try_call(cache.get, "key")[0] == b"old" and cache.hit_count > 0)

    # The database applies the write of the killed origin.
    Path("key").write_text("new")
    add_filter_rules(SILENCE_RULE)
    direct_value = try_call(cache.get, "key")[0]
    clear_filter_rules()
    hit_count = cache.hit_count

    def read_from_switch():
        value = try_call(cache.get, "key")[0]
        return cache.hit_count > hit_count and value

    values = direct_value, wait_until(read_from_switch)
    check_promise(values != (b"new", b"old"), "the switch served the old value after the new one")


def test_origin_that_was_replaced_behind_a_nat_after_a_clear_does_not_resume():
    os.environ["CAPSULE_TRANSPORT"] = "udp"
    fleet = start_fleet(4)
    client = fleet.connect_client()
    tables = capsule.Cache.make_tables(5000)
    allocation = client.create_allocation(tables, endpoints=["127.0.0.9:7900"])
    cache = capsule.Cache(allocation, timeout=5)
    first, first_address = start_origin(fleet, ADOPTING_ORIGIN_SOURCE)
    second, second_address = start_origin(fleet)

    def translate_address(address):
        run_nft("table ip public\ndelete table ip public\n")
        ip, port = address.split(":")
        rule = f"ip daddr 127.0.0.9 udp dport 7900 ip daddr set {ip} udp dport set {port}"
        add_nft_rules("public", "type filter hook output priority -300", [rule])

    translate_address(first_address)
    serve_cache(first, allocation)
    assert cache.get("key") == b"old"
    rule = "meta skgid 4242 ip protocol udp drop"
    add_nft_rules("cut", "type filter hook output priority 0", [rule])
    clear_cache(client, allocation)
    Path("key").write_text("new")
    translate_address(second_address)
    serve_cache(second, allocation)
    assert cache.get("key") == b"new"

    second.kill()
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (3, "serving"))
    allocation.adopt_epoch(3)
    translate_address(first_address)
    run_nft("delete table ip cut\n")

    value = poll_until(lambda: try_call(cache.get, "key")[0], 8)
    check_promise(value is None, f"the replaced origin returned {value}")
