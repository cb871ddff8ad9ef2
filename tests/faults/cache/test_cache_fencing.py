"""A cache's origin stays fenced although the switch forgets its successor."""

import os
import signal
import sys
import time

import pytest
from cache.test_cache_lease import LEASE_DURATION_S
from harness import (
    check_promise,
    poll_until,
    start_fleet,
    start_python,
    try_call,
    wait_until,
)
from harness.processes import run_shell
from harness.tenant_hosts import TenantHost, start_fleet_on_lan

import capsule

FIRST_ADDRESS, SECOND_ADDRESS = "127.0.0.1:9001", "127.0.0.1:9002"
FLOATING_IP = "10.50.0.9"

ORIGIN_SOURCE = """
import sys, capsule
def adopt_epoch(notice):
    if notice.kind == "lost":
        allocation.adopt_epoch(notice.epoch)
client = capsule.Client(sys.argv[1], on_notice=adopt_epoch)
allocation = client.open_allocation(int(sys.argv[2]))
server = capsule.CacheServer(sys.argv[3])
server.serve(allocation)
if "--close-client" in sys.argv:
    client.close()
print("serving")
input()
"""


def start_origin(fleet, allocation, address, *options, host=None):
    arguments = [ORIGIN_SOURCE, fleet.profile, allocation.id, address, *options]
    if host:
        process = host.start_process(sys.executable, "-u", "-c", *arguments, env=host.environment)
    else:
        process = start_python(*arguments)
    assert process.stdout.readline() == "serving\n"
    return process


def create_cache(client, address=FIRST_ADDRESS):
    return client.create_allocation(capsule.Cache.make_tables(5000), endpoints=[address])


def crash_switch(fleet, allocation):
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    allocation.adopt_epoch(2)


def clear_cache(client, allocation):
    epoch = allocation.epoch + 1
    client.clear_memory(allocation)
    wait_until(lambda: allocation.info.epoch == epoch)
    allocation.adopt_epoch(epoch)


def check_origin_is_fenced(cache):
    value = poll_until(lambda: try_call(cache.get, "key")[0], 3)
    check_promise(value is None, f"the replaced origin returned {value}")
    check_promise(try_call(cache.put, "key", "x")[1], "the replaced origin applied a write")


@pytest.mark.parametrize("crashes_first", [False, True])
@pytest.mark.parametrize("serving_duration_s", [0, 6])
@pytest.mark.parametrize("transport", ["udp", "auto"])
def test_origin_that_gets_a_floating_address_back_is_fenced(
    crashes_first, serving_duration_s, transport
):
    os.environ["CAPSULE_TRANSPORT"] = transport
    fleet = start_fleet_on_lan(4)
    client = fleet.connect_client(fleet.create_tenant("acme", "--network", "10.50.0.0/24"))
    address = f"{FLOATING_IP}:9000"
    allocation = create_cache(client, address)
    cache = capsule.Cache(allocation, timeout=5)
    first_host, second_host = TenantHost(2), TenantHost(3)

    def move_address(source, destination):
        if source:
            source.run_shell(f"ip address delete {FLOATING_IP}/32 dev eth0")
        destination.run_shell(f"ip address add {FLOATING_IP}/32 dev eth0")
        run_shell("ip neighbor flush dev lan0")

    move_address(None, first_host)
    start_origin(fleet, allocation, address, host=first_host)
    cache.put("key", "old")
    move_address(first_host, second_host)
    if crashes_first:
        crash_switch(fleet, allocation)
    successor = start_origin(fleet, allocation, address, host=second_host)
    cache.put("key", "new")
    time.sleep(serving_duration_s)
    successor.kill()
    successor.wait()
    fleet.kill(f"s{allocation.info.switch_id}")
    move_address(second_host, first_host)
    epoch = 3 if crashes_first else 2
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (epoch, "serving"))
    allocation.adopt_epoch(epoch)

    check_origin_is_fenced(cache)


@pytest.mark.parametrize(
    "history",
    ["first_origin", "switch_crash", "clear", "closed_client", "closed_client_and_clear"],
)
def test_replaced_origin_does_not_resume_after_a_clear(history):
    fleet = start_fleet(3, allocator_count=1)
    client = fleet.connect_client()
    allocation = create_cache(client)
    cache = capsule.Cache(allocation, timeout=5)
    options = ["--close-client"] if history.startswith("closed_client") else []
    origin = start_origin(fleet, allocation, FIRST_ADDRESS, *options)
    if history == "switch_crash":
        crash_switch(fleet, allocation)
    elif history == "clear":
        clear_cache(client, allocation)
    wait_until(lambda: try_call(cache.put, "key", "old")[1] is None)
    # The origin clears the registration of that write.
    time.sleep(0.6)
    origin.send_signal(signal.SIGSTOP)
    if history == "closed_client_and_clear":
        clear_cache(client, allocation)
    client.set_endpoints(allocation, [SECOND_ADDRESS])
    successor = start_origin(fleet, allocation, SECOND_ADDRESS)
    cache.put("key", "new")
    successor.kill()
    successor.wait()

    clear_cache(client, allocation)
    origin.send_signal(signal.SIGCONT)
    client.set_endpoints(allocation, [FIRST_ADDRESS])

    check_origin_is_fenced(cache)


def test_successor_after_a_clear_waits_for_the_lease_of_the_first_origin():
    fleet = start_fleet(2, allocator_count=1)
    client = fleet.connect_client()
    allocation = create_cache(client)
    start_origin(fleet, allocation, FIRST_ADDRESS, "--close-client").send_signal(signal.SIGSTOP)
    client.set_endpoints(allocation, [SECOND_ADDRESS])
    clear_cache(client, allocation)

    start_time = time.monotonic()
    capsule.CacheServer(SECOND_ADDRESS).serve(allocation)
    duration_s = time.monotonic() - start_time

    check_promise(duration_s > LEASE_DURATION_S, f"Serve took {duration_s:.1f} s")


def test_first_origin_waits_for_no_lease_after_a_refused_load_and_updates():
    client = start_fleet(1, allocator_count=1).connect_client()
    allocation = create_cache(client)
    assert try_call(client.load_memory, allocation, [[1, 2, 3]])[1]
    for address in [SECOND_ADDRESS, FIRST_ADDRESS]:
        client.set_endpoints(allocation, [address])

    start_time = time.monotonic()
    capsule.CacheServer(FIRST_ADDRESS).serve(allocation)
    duration_s = time.monotonic() - start_time

    check_promise(duration_s < LEASE_DURATION_S, f"Serve took {duration_s:.1f} s")


def test_reads_bypass_the_switch_after_more_fills_than_the_origin_keeps_digests_of():
    fleet = start_fleet(3, allocator_count=1)
    client, server = fleet.connect_client(), capsule.CacheServer()
    tables = capsule.Cache.make_tables(1_000_000, key_bytes=8, value_bytes=8)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    crash_switch(fleet, allocation)
    keys = [b"%d" % index for index in range(250_000)]
    store = dict.fromkeys(keys, b"value")
    server.serve(allocation, store)
    cache = capsule.Cache(allocation, admission_probability=1, timeout=10)
    for index in range(0, len(keys), 500):
        assert set(cache.get_many(keys[index : index + 500])) == {b"value"}
        time.sleep(0.01)

    fleet.pause(f"s{allocation.info.switch_id}")

    for key in keys[::25_000]:
        value, error = try_call(cache.get, key)
        check_promise(value == b"value", f"the read of an unchanged key failed: {error}")
