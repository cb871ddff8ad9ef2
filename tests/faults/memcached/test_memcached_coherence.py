"""The memcached front end notices changes at its origin that its own requests did not cause."""

import os
import signal
import subprocess
import time

import pytest
from harness import (
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    start_fleet,
    wait_until,
)
from harness.memcached import (
    FAKETIME_LIBRARY,
    ORIGIN_PORT,
    Connection,
    start_front_end,
    start_memcached,
)

FLUSH_DELAY_S = 12
SECOND_PORT = 11214


def read_and_count_hits(client, key):
    assert client.get_value(key)
    return int(client.get_stats("capsule")["switch_hits"])


def wait_for_hit(client, key):
    hit_count = int(client.get_stats("capsule")["switch_hits"])
    is_hit = poll_until(lambda: read_and_count_hits(client, key) != hit_count, 30)
    assert is_hit, client.get_stats("capsule")


def check_flush(client):
    """Reads "key" until the origin has flushed it, and expects the cache to resume."""
    origin = Connection(ORIGIN_PORT)
    wait_until(lambda: (client.get_value("key"), origin.get_value("key"))[1] is None)
    check_promise(client.get_value("key") is None, "the front end returned a flushed item")
    wait_until(lambda: client.set_value("key", "new") or client.get_value("key"))
    wait_for_hit(client, "key")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_delayed_flush_survives_a_restart(signal_number):
    fleet = start_fleet(2, allocator_count=1)
    start_memcached()
    front_end = start_front_end(fleet)
    Connection().set_value("key", "old")
    assert Connection().call(f"flush_all {FLUSH_DELAY_S}") == "OK"
    front_end.send_signal(signal_number)
    front_end.wait()
    start_front_end(fleet)
    check_flush(Connection())


@pytest.mark.parametrize("clock_offset", ["+600", "-600"])
def test_flush_at_a_unix_time_follows_the_clock_of_the_origin(clock_offset):
    variables = {
        "LD_PRELOAD": FAKETIME_LIBRARY,
        "FAKETIME": clock_offset,
        "DONT_FAKE_MONOTONIC": "1",
    }
    start_memcached(env=os.environ | variables)
    origin = Connection(ORIGIN_PORT)
    assert abs(int(origin.get_stats()["time"]) - time.time() - int(clock_offset)) < 60
    origin.close()
    start_front_end(start_fleet(2, allocator_count=1))
    client = Connection()
    client.set_value("key", "old")
    assert client.call(f"flush_all {int(client.get_stats()['time']) + FLUSH_DELAY_S}") == "OK"
    check_flush(client)


@pytest.mark.parametrize(
    ("is_cut_off", "fault"),
    [(True, None), (True, "pause"), (False, "pause"), (True, "kill"), (False, "kill")],
)
def test_late_write_of_a_replaced_front_end_is_noticed_and_not_acknowledged(is_cut_off, fault):
    """The kernel must discard the write of a killed front end, and delivers every other."""
    is_killed = fault == "kill"
    if is_cut_off and is_killed:
        # The origin misses the resets, so only a keepalive probe, by default after 2 h, shows it
        # that the connections of the first front end have ended.
        for setting in ["time=10", "intvl=1", "probes=127"]:
            subprocess.check_call(["sysctl", f"net.ipv4.tcp_keepalive_{setting}"])
    fleet = start_fleet(2, allocator_count=1)
    start_memcached("-l", "127.0.0.2")
    first_front_end = fleet.start_cli("memcached", "--origin", f"127.0.0.2:{ORIGIN_PORT}")
    writer = Connection(timeout_s=60)
    writer.set_value("key", "old")
    add_filter_rules(f"ip daddr 127.0.0.2 tcp dport {ORIGIN_PORT} ip length > 150 drop")
    writer.send_request("set key 0 0 200\r\n" + "n" * 200)
    list_sockets = ["ss", "--tcp", "--info", "dst", "127.0.0.2"]
    wait_until(lambda: b"backoff" in subprocess.check_output(list_sockets))
    if is_cut_off:
        add_filter_rules(f"ip daddr 127.0.0.2 tcp dport {ORIGIN_PORT} drop")
    if fault:
        first_front_end.send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
    start_front_end(fleet, "--max-age", 600, port=SECOND_PORT)
    reader = Connection(SECOND_PORT)
    poll_until(lambda: read_and_count_hits(reader, "key"), 5)

    clear_filter_rules()
    origin = Connection(ORIGIN_PORT)
    # The write of a killed process would be retransmitted within 8 s.
    is_applied = poll_until(
        lambda: origin.get_value("key") != "old", 15 if is_killed else 60, 0.002
    )
    assert is_applied or is_killed
    check_promise(not (is_applied and is_killed), "the write of a killed front end was applied")
    expected_value = "n" * 200 if is_applied else "old"
    check_promise(
        reader.get_value("key") == expected_value, "the successor differs from the origin"
    )
    first_front_end.send_signal(signal.SIGCONT)
    check_promise(b"STORED" not in writer.input.readline(), "the late write was acknowledged")
    assert poll_until(lambda: first_front_end.poll() is not None, 60)
    wait_for_hit(reader, "key")
    check_promise(origin.get_value("key") == expected_value, "the write was not discarded")
    check_promise(reader.get_value("key") == expected_value, "the cached value is stale")


def test_write_that_outlives_the_connection_of_its_lock_is_noticed_at_once():
    start_memcached()
    # Stands for a TCP proxy that still holds a write of a front end that has exited.
    proxy_connection = Connection(ORIGIN_PORT)
    proxy_connection.set_value("key", "old")
    start_front_end(start_fleet(2, allocator_count=1))
    reader = Connection()
    end_time = time.monotonic() + 5
    while time.monotonic() < end_time:
        assert reader.get_value("key") == "old"
    stats = reader.get_stats("capsule")
    check_promise(stats["switch_hits"] == "0", "the front end caches although a write can arrive")
    assert stats["blocking_connections"].startswith("tcp:127.0.0.1:")
    proxy_connection.set_value("key", "new")
    check_promise(reader.get_value("key") == "new", "the front end returned the old value")

    proxy_connection.close()
    wait_for_hit(reader, "key")
    assert reader.get_value("key") == "new"
    assert reader.get_stats("capsule")["blocking_connections"] == "none"
