"""Forwards and bypasses for an endpoint that has an earlier token, another address or a backlog."""

import os
import signal
import time

import pytest
from cache.test_cache_fencing import crash_switch
from harness import (
    add_filter_rules,
    check_promise,
    known_bug,
    poll_until,
    run_in_background,
    run_shell,
    start_fleet,
    start_python,
    try_call,
)

import capsule

ADDRESS = "127.0.0.1:9000"
FORWARD = capsule.Program("forward 0")
ORIGIN_SOURCE = """
import sys, capsule
client, server = capsule.Client(sys.argv[1]), capsule.CacheServer("0.0.0.0:9000")
server.serve(client.open_allocation(int(sys.argv[2])))
print()
input()
"""
# Reads after a line of input.
READER_SOURCE = """
import sys, capsule
client = capsule.Client(sys.argv[1])
cache = capsule.Cache(client.open_allocation(int(sys.argv[2])))
print()
input()
print(cache.get("key"))
"""
# Starts to poll after a line of input.
ENDPOINT_SOURCE = """
import sys, capsule
client, endpoint = capsule.Client(sys.argv[1]), capsule.Endpoint("127.0.0.1:9000")
endpoint.accept(client.open_allocation(int(sys.argv[2])))
print()
input()
while True:
    for forward in endpoint.poll(1):
        endpoint.reply(forward)
"""


@pytest.fixture(autouse=True)
def use_udp_transport(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")


def start_endpoint(source, address=ADDRESS):
    fleet = start_fleet(3, allocator_count=1)
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.Cache.make_tables(50_000), endpoints=[address])
    process = start_python(source, fleet.profile, allocation.id)
    assert process.stdout.readline()
    return fleet, client, allocation, process


def list_ports(process, protocol):
    lines = run_shell(f"ss -Hanp --{protocol}").splitlines()
    return {line.split()[3].rsplit(":", 1)[1] for line in lines if f"pid={process.pid}," in line}


def cut_off_from_allocators(process):
    """The connections that other processes have opened remain."""
    ports = list_ports(process, "tcp")
    add_filter_rules("tcp dport 7400 tcp flags syn drop")
    add_filter_rules(*(f"tcp sport 7400 tcp dport {port} drop" for port in ports))


def open_cache_with_value(allocation):
    cache = capsule.Cache(allocation)
    cache.put("key", "value")
    return cache


def check_read_without_the_switch(cache):
    add_filter_rules("udp dport 7410 drop")
    value, error = try_call(cache.get, "key")
    check_promise(value == b"value", f"the read failed with {error!r}")


@pytest.mark.parametrize(
    ("has_forward", "is_new_handle"),
    [(True, True), (False, False), (False, True)],
)
def test_origin_with_a_replaced_token_accepts_a_bypass(has_forward, is_new_handle):
    fleet, client, allocation, origin = start_endpoint(ORIGIN_SOURCE)
    open_cache_with_value(allocation)
    other_client = fleet.connect_client()
    # Connects while that is possible.
    other_client.list_allocations()
    cut_off_from_allocators(origin)
    client.rotate_token(allocation, 60)
    cache = capsule.Cache(
        other_client.open_allocation(allocation.id) if is_new_handle else allocation
    )
    if has_forward:
        cache.put("key", "value")
    check_read_without_the_switch(cache)


def test_origin_with_a_replaced_token_accepts_a_bypass_after_a_move():
    _, client, allocation, origin = start_endpoint(ORIGIN_SOURCE)
    cache = open_cache_with_value(allocation)
    client.move_allocation(allocation, allocation.info.switch_id % 3 + 1)
    cut_off_from_allocators(origin)
    client.rotate_token(allocation, 60)
    # Only the origin reaches the switch, so it gets no forward.
    ports = ", ".join(list_ports(origin, "udp"))
    add_filter_rules(f"udp dport 7410 udp sport != {{ {ports} }} drop")
    has_read = poll_until(lambda: try_call(cache.get, "key")[0] == b"value", 30)
    check_promise(has_read, "the origin accepted no bypass")
    check_read_without_the_switch(cache)


@known_bug("B372")
def test_origin_that_was_paused_in_a_move_and_a_rotation_accepts_a_bypass():
    _, client, allocation, origin = start_endpoint(ORIGIN_SOURCE)
    cache = open_cache_with_value(allocation)
    cut_off_from_allocators(origin)
    origin.send_signal(signal.SIGSTOP)
    os.waitpid(origin.pid, os.WUNTRACED)
    client.move_allocation(allocation, allocation.info.switch_id % 3 + 1)
    client.rotate_token(allocation, 60)
    add_filter_rules("udp dport 7410 drop")
    origin.send_signal(signal.SIGCONT)
    check_read_without_the_switch(cache)


@known_bug("B1222")
def test_client_with_a_replaced_token_bypasses_the_switch():
    fleet = start_fleet(1, allocator_count=1)
    client, server = fleet.connect_client(), capsule.CacheServer()
    tables = capsule.Cache.make_tables(50_000)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    server.serve(allocation, {b"key": b"value"})
    reader = start_python(READER_SOURCE, fleet.profile, allocation.id)
    assert reader.stdout.readline()
    cut_off_from_allocators(reader)
    client.rotate_token(allocation, 600)
    add_filter_rules("udp dport 7410 drop")
    print(file=reader.stdin, flush=True)
    check_promise(reader.stdout.readline() == "b'value'\n", "the read failed")


def test_endpoint_with_a_revoked_token_accepts_no_bypass():
    _, client, allocation, origin = start_endpoint(ORIGIN_SOURCE)
    cache = open_cache_with_value(allocation)
    cut_off_from_allocators(origin)
    client.rotate_token(allocation, 0)
    add_filter_rules("udp dport 7410 drop")
    check_promise(try_call(cache.get, "key")[1], "the origin answered with the revoked token")


@pytest.mark.parametrize("ip", ["127.0.0.1", "127.0.0.2"])
@pytest.mark.parametrize("transport", ["udp", "auto"])
def test_wildcard_origin_answers_a_bypass_from_its_registered_address(ip, transport, monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", transport)
    _, _, allocation, _ = start_endpoint(ORIGIN_SOURCE, f"{ip}:9000")
    # As a stateful firewall in front of the client would.
    add_filter_rules(f"ip saddr != {ip} udp sport 9000 udp dport != 7410 drop")
    check_read_without_the_switch(open_cache_with_value(allocation))


@pytest.mark.parametrize("delay_s", [0, 7])
def test_first_forward_is_delivered_long_after_a_move(delay_s):
    _, client, allocation, endpoint = start_endpoint(ENDPOINT_SOURCE)
    # An endpoint refuses a forward that may predate its start, and clocks may drift by 0.1% of the
    # 8 s for which this one waits.
    time.sleep(0.1)
    call = run_in_background(try_call, capsule.Channel(timeout=15).call, allocation, FORWARD)
    time.sleep(1)
    client.move_allocation(allocation)
    time.sleep(delay_s)
    print(file=endpoint.stdin, flush=True)
    _, error = call.result()
    check_promise(error is None, f"the capsule failed with {error!r}")


@pytest.mark.parametrize(
    ("rotation_count", "has_crash"),
    [(1, False), (40, False), (256, False), (256, True)],
)
def test_endpoint_gets_forwards_after_many_missed_rotations(rotation_count, has_crash):
    fleet, client, allocation, endpoint = start_endpoint(ENDPOINT_SOURCE)
    print(file=endpoint.stdin, flush=True)
    cut_off_from_allocators(endpoint)
    if has_crash:
        crash_switch(fleet, allocation)
    for _ in range(rotation_count):
        client.rotate_token(allocation, 600)
    channel = capsule.Channel()
    errors = [try_call(channel.call, allocation, FORWARD)[1] for _ in range(10)]
    check_promise(not any(errors), f"{sum(map(bool, errors))} of 10 forwards failed")
