"""When the memcached front end stops caching, and when it resumes."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import (
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    start_fleet,
    wait_until,
)
from harness.memcached import ORIGIN_PORT, Connection, start_front_end, start_memcached

SECOND_PORT = 11214


def is_hit(client, key):
    hit_count = client.get_stats("capsule")["switch_hits"]
    client.get_value(key)
    return client.get_stats("capsule")["switch_hits"] != hit_count


@pytest.mark.parametrize("delays_s", [(3600, 3), (3600, 0), (4, 3600)])
def test_flush_cancels_a_pending_one(delays_s):
    start_memcached()
    start_front_end(start_fleet(1, allocator_count=1))
    client, origin = Connection(), Connection(ORIGIN_PORT)
    client.set_value("key", "old")
    wait_until(lambda: is_hit(client, "key"))
    for delay_s in delays_s:
        assert client.call(f"flush_all {delay_s}") == "OK"
        time.sleep(1)

    end_time = time.monotonic() + 7
    while time.monotonic() < end_time:
        is_flushed = origin.get_value("key") is None
        check_promise(not (is_flushed and client.get_value("key")), "a flushed item was returned")
        client.get_value("key")
    client.set_value("key", "new")
    check_promise(poll_until(lambda: is_hit(client, "key"), 15), "caching has not resumed")


def test_write_of_a_paused_front_end_is_noticed_at_once_an_hour_later():
    command = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
    clock_path = Path("clock").absolute()
    clock_path.write_text("+0")
    variables = {
        "LD_PRELOAD": subprocess.check_output(command, text=True).strip(),
        "FAKETIME_TIMESTAMP_FILE": str(clock_path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
    }
    fleet = start_fleet(2, allocator_count=1)
    start_memcached("-l", "127.0.0.2", env=os.environ | variables)
    first_front_end = fleet.start_cli("memcached", "--origin", f"127.0.0.2:{ORIGIN_PORT}")
    writer = Connection(timeout_s=60)
    writer.set_value("key", "old")
    add_filter_rules(f"ip daddr 127.0.0.2 tcp dport {ORIGIN_PORT} ip length > 150 drop")
    writer.send_request("set key 0 0 200\r\n" + "n" * 200)
    list_sockets = ["ss", "--tcp", "--info", "dst", "127.0.0.2"]
    wait_until(lambda: b"backoff" in subprocess.check_output(list_sockets))
    first_front_end.send_signal(signal.SIGSTOP)
    Path("next_clock").write_text("+3600")
    Path("next_clock").rename(clock_path)
    origin = Connection(ORIGIN_PORT)
    wait_until(lambda: int(origin.get_stats()["uptime"]) >= 3600)
    origin.close()
    start_front_end(fleet, "--max-age", 600, port=SECOND_PORT)
    reader = Connection(SECOND_PORT)
    has_hit = poll_until(lambda: is_hit(reader, "key"), 5)
    check_promise(not has_hit, "the successor caches although a write can still arrive")

    clear_filter_rules()
    origin = Connection(ORIGIN_PORT)
    assert poll_until(lambda: origin.get_value("key") != "old", 60, 0.002)
    check_promise(reader.get_value("key") == "n" * 200, "the successor differs from the origin")
    first_front_end.kill()
    wait_until(lambda: is_hit(reader, "key"))
