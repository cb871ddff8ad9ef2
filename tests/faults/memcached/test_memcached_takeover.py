"""When the memcached front end stops caching, and when it resumes."""

import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import (
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    run_shell,
    start_fleet,
    try_call,
    wait_until,
)
from harness.memcached import (
    FAKETIME_LIBRARY,
    ORIGIN_PORT,
    Connection,
    start_front_end,
    start_memcached,
)

SECOND_PORT = 11214
IP_LOCAL_PORT_RANGE = 51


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


def test_stale_item_is_cached_again_after_a_set_without_a_reply():
    start_memcached()
    start_front_end(start_fleet(1, allocator_count=1))
    client = Connection()
    client.set_value("key", "old")
    assert client.call("md key I") == "HD"
    assert client.call("set key 0 0 3 noreply\r\nnew\r\nmn") == "MN"
    check_promise(poll_until(lambda: is_hit(client, "key"), 20), "caching has not resumed")


def start_memcached_with_fake_clock(*options):
    """The origin's clock follows `set_origin_clock`."""
    clock_path = Path("clock").absolute()
    clock_path.write_text("+0")
    variables = {
        "LD_PRELOAD": FAKETIME_LIBRARY,
        "FAKETIME_TIMESTAMP_FILE": str(clock_path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
    }
    start_memcached(*options, env=os.environ | variables)


def set_origin_clock(offset_s):
    Path("next_clock").write_text(f"+{offset_s}")
    Path("next_clock").rename("clock")
    origin = Connection(ORIGIN_PORT)
    wait_until(lambda: int(origin.get_stats()["uptime"]) >= offset_s)
    origin.close()


def test_write_of_a_paused_front_end_is_noticed_at_once_an_hour_later():
    fleet = start_fleet(2, allocator_count=1)
    start_memcached_with_fake_clock("-l", "127.0.0.2")
    first_front_end = fleet.start_cli("memcached", "--origin", f"127.0.0.2:{ORIGIN_PORT}")
    writer = Connection(timeout_s=60)
    writer.set_value("key", "old")
    add_filter_rules(f"ip daddr 127.0.0.2 tcp dport {ORIGIN_PORT} ip length > 150 drop")
    writer.send_request("set key 0 0 200\r\n" + "n" * 200)
    list_sockets = ["ss", "--tcp", "--info", "dst", "127.0.0.2"]
    wait_until(lambda: b"backoff" in subprocess.check_output(list_sockets))
    first_front_end.send_signal(signal.SIGSTOP)
    set_origin_clock(3600)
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


def has_hits():
    client = Connection()
    client.set_value("key", "value")
    return poll_until(lambda: is_hit(client, "key"), 20)


def test_front_end_behind_address_translation_caches_again_after_a_pause():
    run_shell(
        "nft 'add table ip translation; add chain ip translation output "
        "{ type nat hook postrouting priority 100; }; "
        f"add rule ip translation output tcp dport {ORIGIN_PORT} snat to 127.0.0.9'"
    )
    start_memcached()
    front_end = start_front_end(start_fleet(1, allocator_count=1))
    # Each worker opens a connection to the origin, and most of them stay idle.
    for _ in range(16):
        Connection().set_value("other", "value")
    front_end.send_signal(signal.SIGSTOP)
    time.sleep(3)
    front_end.send_signal(signal.SIGCONT)
    check_promise(has_hits(), "the front end takes its own connections for foreign ones")


def share_port_of_lock():
    """Returns a listener, and a connection to it from the port of the front end's lock."""
    origin = Connection(ORIGIN_PORT)

    def find_lock_address():
        stats = origin.get_stats("conns")
        names = [name for name, value in stats.items() if value == "conn_swallow"]
        return names and stats[names[0].replace("state", "addr")]

    port = int(wait_until(find_lock_address).rsplit(":", 1)[1])
    origin.close()
    listener, connection = socket.create_server(("127.0.0.1", 9000)), socket.socket()
    try:
        connection.setsockopt(
            socket.IPPROTO_IP, IP_LOCAL_PORT_RANGE, 2 * port.to_bytes(2, "little")
        )
    except OSError:
        pytest.skip("IP_LOCAL_PORT_RANGE needs Linux 6.3")
    connection.connect(listener.getsockname())
    return listener, connection


def start_front_end_and_cut_off_origin(before_outage=lambda: None):
    # The outage must outlast the retransmissions of the closed lock connection.
    run_shell("echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")
    fleet = start_fleet(1, allocator_count=1)
    start_memcached_with_fake_clock()
    front_end = start_front_end(fleet)
    assert has_hits()
    before_outage()
    add_filter_rules(f"tcp dport {ORIGIN_PORT} drop")
    time.sleep(20)
    return fleet, front_end


@pytest.mark.parametrize("is_port_shared", [False, True])
def test_clean_restart_caches_after_an_earlier_outage(is_port_shared):
    sockets = []
    fleet, front_end = start_front_end_and_cut_off_origin(
        lambda: sockets.extend(share_port_of_lock() if is_port_shared else [])
    )
    clear_filter_rules()
    time.sleep(8)
    assert has_hits()
    front_end.terminate()
    front_end.wait()
    set_origin_clock(1800)

    start_front_end(fleet)

    check_promise(has_hits(), "no hit within 20 s of the restart")


def test_successor_caches_after_a_kill_that_the_origin_has_not_seen():
    """As after a power loss and reboot of the front end's host."""
    fleet, front_end = start_front_end_and_cut_off_origin()
    front_end.kill()
    front_end.wait()
    clear_filter_rules()

    start_front_end(fleet)

    check_promise(has_hits(), "no hit within 20 s of the restart")


def test_no_successor_caches_while_a_paused_front_end_without_a_lock_is_connected():
    fleet, front_end = start_front_end_and_cut_off_origin()
    front_end.send_signal(signal.SIGSTOP)
    clear_filter_rules()
    for _ in range(2):
        successor = start_front_end(fleet, port=SECOND_PORT)
        has_hit = poll_until(lambda: is_hit(Connection(SECOND_PORT), "key"), 8, 0.1)
        check_promise(not has_hit, "the successor caches although a write can still arrive")
        successor.terminate()
        successor.wait()


def test_resumed_front_end_keeps_the_cas_value_of_an_item_that_became_stale():
    start_memcached()
    fleet = start_fleet(1, allocator_count=1)
    front_end = start_front_end(fleet, "--admission-probability", 1)
    client = Connection(timeout_s=60)
    client.set_value("page", "old")
    assert has_hits()
    # No worker is in the middle of a batch.
    time.sleep(0.5)
    front_end.send_signal(signal.SIGSTOP)
    successor = start_front_end(fleet, port=SECOND_PORT)
    assert Connection(SECOND_PORT).call("md page I") == "HD"
    successor.terminate()
    successor.wait()

    client.send_request("get page")
    front_end.send_signal(signal.SIGCONT)
    wait_until(lambda: try_call(lambda: Connection().get_value("page"))[0] == "old")
    reply = Connection(ORIGIN_PORT).call("mg page c")
    check_promise(reply == "HD c3 X W", f"the meta get returned {reply}")
