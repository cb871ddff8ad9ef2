"""How long a cache waits for a silent switch or for an earlier origin."""

import os
import random
import signal
import statistics
import time

from harness import check_promise, poll_until, start_fleet, start_python, try_call

import capsule

ORIGIN_ADDRESS = "127.0.0.1:9000"
# Serve takes 5.6 s when it waits for the lease of an earlier origin.
MAX_SERVE_DURATION_S = 3
ORIGIN_SOURCE = """
import sys, time, capsule
client, origin = capsule.Client(sys.argv[1]), capsule.CacheServer(sys.argv[3])
allocation = client.open_allocation(int(sys.argv[2]))
start_time = time.monotonic()
origin.serve(allocation, {b"key": b"value"})
print(time.monotonic() - start_time)
input()
"""
READER_SOURCE = """
import contextlib, sys, capsule
client = capsule.Client(sys.argv[1])
cache = capsule.Cache(client.open_allocation(int(sys.argv[2])))
print()
while True:
    with contextlib.suppress(capsule.CapsuleError):
        cache.get_many(["key"] * 10)
"""


def create_cache(client, origin_address=ORIGIN_ADDRESS):
    tables = capsule.Cache.make_tables(10000)
    return client.create_allocation(tables, endpoints=[origin_address], allowed_racks=[0])


def start_origin(fleet, allocation, listen_address):
    """Returns the process and the duration of its Serve."""
    process = start_python(ORIGIN_SOURCE, fleet.profile, allocation.id, listen_address)
    return process, float(process.stdout.readline())


def test_read_over_udp_bypasses_a_silent_switch_after_100_ms():
    os.environ["CAPSULE_TRANSPORT"] = "udp"
    fleet = start_fleet(3)
    client = fleet.connect_client()
    allocation = create_cache(client)
    start_origin(fleet, allocation, ORIGIN_ADDRESS)
    latencies_ms = []
    for _ in range(20):
        cache = capsule.Cache(allocation)
        for _ in range(2000):
            cache.get("key")
        fleet.pause("s1")
        time.sleep(0.002)
        start_time = time.monotonic()
        assert cache.get("key") == b"value"
        latencies_ms.append(round((time.monotonic() - start_time) * 1000))
        fleet.resume("s1")
        time.sleep(random.uniform(0.4, 0.5))

    upper_quartile_ms = statistics.quantiles(latencies_ms)[2]
    check_promise(upper_quartile_ms < 150, f"read latencies in ms: {sorted(latencies_ms)}")


def test_origin_restarts_at_once_on_the_wildcard_address():
    fleet = start_fleet(2)
    client = fleet.connect_client()
    allocation = create_cache(client)
    origin, _ = start_origin(fleet, allocation, "0.0.0.0:9000")
    assert capsule.Cache(allocation).get("key") == b"value"
    origin.kill()
    origin.wait()

    _, duration_s = start_origin(fleet, allocation, "0.0.0.0:9000")

    check_promise(duration_s < MAX_SERVE_DURATION_S, f"Serve took {duration_s:.1f} s")


def test_origin_that_closes_at_the_rate_limit_releases_its_lease():
    fleet = start_fleet(2)
    client, origin = fleet.connect_client(), capsule.CacheServer()
    allocation = create_cache(client, origin.address)
    origin.serve(allocation)
    client.update_tenant(allocation.info.tenant, max_packets_per_s=2000)
    for _ in range(6):
        reader = start_python(READER_SOURCE, fleet.profile, allocation.id)
        assert reader.stdout.readline()
        time.sleep(0.5)
        try_call(capsule.Cache(allocation).put_many, {f"key{index}": "x" for index in range(50)})
        origin.close()
        reader.kill()
        time.sleep(0.3)

        origin = capsule.CacheServer()
        client.set_endpoints(allocation, [origin.address])
        start_time = time.monotonic()
        origin.serve(allocation)
        duration_s = time.monotonic() - start_time
        check_promise(duration_s < MAX_SERVE_DURATION_S, f"Serve took {duration_s:.1f} s")


def test_reads_without_a_switch_resume_after_a_pause_of_the_origin():
    fleet = start_fleet(3)
    client = fleet.connect_client()
    allocation = create_cache(client)
    origin, _ = start_origin(fleet, allocation, ORIGIN_ADDRESS)
    cache = capsule.Cache(allocation)
    time.sleep(1)
    fleet.kill("s1")
    time.sleep(2)
    assert cache.get("key") == b"value"

    origin.send_signal(signal.SIGSTOP)
    time.sleep(3.5)
    origin.send_signal(signal.SIGCONT)
    time.sleep(1)

    has_read = poll_until(lambda: try_call(cache.get, "key")[0] == b"value", 6)
    check_promise(has_read, "every read failed in the 6 s after the pause")
