"""Each client of the memcached front end gets the replies to its own requests."""

import base64
import time

import pytest
from harness import check_promise, get_memory_mib, start_fleet, wait_until
from harness.memcached import (
    FRONT_END_PORT,
    ORIGIN_PORT,
    Connection,
    start_front_end,
    start_memcached,
)

LARGE_KEYS = [f"large{index}" for index in range(100)]
OUT_OF_MEMORY = "SERVER_ERROR out of memory writing get response"


def start_single_worker_front_end():
    fleet = start_fleet(2, allocator_count=1)
    return fleet, start_front_end(fleet, "--threads", 1, "--admission-probability", 1)


def start_extstore_origin():
    """Stores LARGE_KEYS on the disk of an origin whose memory cannot hold them all."""
    start_memcached("-m", 64, "-o", "ext_path=extstore:512m,ext_item_age=1")
    origin = Connection(ORIGIN_PORT)
    for count, key in enumerate(LARGE_KEYS, 1):
        origin.set_value(key, "x" * 900_000)
        if count % 20 == 0:
            wait_until(lambda n=count: int(origin.get_stats()["extstore_objects_written"]) >= n)
    origin.close()


def test_refused_read_costs_other_commands_no_reply():
    start_extstore_origin()
    start_single_worker_front_end()
    client, other_client = Connection(), Connection()
    for key in "abc":
        client.set_value(key, f"value of {key}")

    client.send_request(f"get a\r\nget b {' '.join(LARGE_KEYS)}\r\nget c")
    replies = [client.read_values() for _ in range(3)]
    expected = [([("a", "value of a")], "END"), ([], OUT_OF_MEMORY), ([("c", "value of c")], "END")]
    check_promise(replies == expected, f"the replies were {replies!r:.300}")
    for key in "cba":
        check_promise(other_client.get_value(key) == f"value of {key}", f"{key} has another value")


@pytest.mark.parametrize("request_format", ["get {}", "mg {} v"])
def test_value_that_the_origin_cannot_load_delays_no_other_client(request_format):
    start_extstore_origin()
    start_single_worker_front_end()
    client, other_client, origin = Connection(), Connection(), Connection(ORIGIN_PORT)
    slow_readers = []

    def get_failure_count():
        return int(origin.get_stats()["get_oom_extstore"])

    def add_slow_reader():
        slow_readers.append(Connection(ORIGIN_PORT))
        slow_readers[-1].send_request(f"get {' '.join(LARGE_KEYS[50:62])}")
        return get_failure_count()

    failure_count = wait_until(add_slow_reader, interval_s=0.3)
    client.send_request("\r\n".join(map(request_format.format, LARGE_KEYS[:40])))
    wait_until(lambda: get_failure_count() > failure_count + 1 or client.input.peek(1))
    other_client.set_value("small", "value")
    check_promise(other_client.get_value("small") == "value", "the other client got a wrong value")


@pytest.mark.parametrize("key", [b"a\r\nMN\r\nb", b"\r\nMN\r\n", b"a\nVA 9\r\n"])
def test_echoed_key_with_line_endings_is_one_reply(key):
    start_memcached()
    start_single_worker_front_end()
    client, other_client = Connection(), Connection()
    other_client.set_value("other", "value")
    encoded = base64.b64encode(key).decode()
    for command, expected in [
        (f"mg {encoded} b k N0", b"HD k" + key + b" W"),
        (f"me {encoded} b", b"ME " + key + b" exp=-1"),
    ]:
        client.send_request(command)
        other_client.send_request("mg other s")
        check_promise(other_client.read_line() == "HD s5", "the other client got a foreign reply")
        check_promise(client.input.read(len(expected)) == expected, "the reply was cut")
        client.read_line()
    assert client.get_value("other") == "value"


@pytest.mark.parametrize("restarts", [False, True])
def test_plain_get_leaves_the_recache_token(restarts):
    start_memcached()
    fleet, front_end = start_single_worker_front_end()
    client = Connection()
    client.set_value("page", "old")
    assert client.call("md page I") == "HD"
    if restarts:
        front_end.kill()
        start_front_end(fleet, "--admission-probability", 1)
        client = Connection()

    def read_with_available_switch():
        assert client.get_value("page") == "old"
        stats = client.get_stats("capsule")
        return int(stats["switch_fills"]) > 0 or int(stats["contended_misses"]) > 20

    wait_until(read_with_available_switch)
    replies = [client.call("mg page s") for _ in range(2)]
    check_promise(replies == ["HD s3 X W", "HD s3 Z X"], f"the meta gets returned {replies}")
    if not restarts:
        check_promise(client.call("mg page c") == "HD c2 Z X", "a read changed the cas value")


@pytest.mark.parametrize("command", ["md page C999", "ms page 1 ME\r\nx", "mg page !", None])
def test_plain_get_keeps_the_cas_value_of_a_stale_item(command):
    """After a command that fails, or after many other keys have become stale."""
    start_memcached()
    start_single_worker_front_end()
    client = Connection(timeout_s=60)
    client.set_value("fresh", "new")
    wait_until(
        lambda: client.get_value("fresh") and int(client.get_stats("capsule")["switch_fills"]) > 0
    )
    client.set_value("page", "old")
    assert client.call("md page I") == "HD"
    if command:
        assert client.call(command).split()[0] in ("EX", "NS", "CLIENT_ERROR")
    else:
        for start in range(0, 1_000_000, 10_000):
            lines = [f"md other{index} I" for index in range(start, start + 10_000)]
            assert client.call("\r\n".join(lines)) == "NF"
            assert {client.read_line() for _ in lines[1:]} == {"NF"}

    assert [client.get_value("page") for _ in range(5)] == ["old"] * 5
    reply = client.call("mg page c")
    check_promise(reply == "HD c3 X W", f"the meta get returned {reply}")


@pytest.mark.parametrize("is_meta", [False, True])
def test_clients_that_do_not_receive_hold_little_memory(is_meta):
    start_memcached("-m", 256)
    _, front_end = start_single_worker_front_end()
    writer = Connection(timeout_s=60)
    values = {key: key.ljust(1_000_000 if key[-1] != "7" else 10) for key in LARGE_KEYS}
    for key, value in values.items():
        writer.set_value(key, value)
    initial_mib = get_memory_mib(front_end.pid)
    clients = [Connection(timeout_s=60) for _ in range(4)]
    for client in clients:
        meta_gets = "\r\n".join(f"mg {key} v" for key in values)
        client.send_request(meta_gets if is_meta else f"get {' missing '.join(values)}")
    for client in clients:
        client.input.peek(1)
    growth_mib = get_memory_mib(front_end.pid) - initial_mib
    check_promise(growth_mib < 64, f"the front end grew by {growth_mib} MiB")

    for client in clients:
        if is_meta:
            assert [client.read_line() for _ in range(2 * len(values))][1::2] == [*values.values()]
        else:
            assert client.read_values() == ([*values.items()], "END")
    assert writer.get_stats()["get_hits"] == str(len(clients) * len(values))


def test_unusual_numbers_get_the_replies_of_the_origin():
    start_memcached()
    start_single_worker_front_end()
    numbers = ["2\t", "\t2", "2\r", "2\tx", "+2", "-0", "-2", "2x", "9" * 20]
    templates = ["set k {} 0 2", "set k 0 {} 2", "set k 0 0 {}", "cas none 0 0 2 {}", "ms k {}"]

    def list_replies(port, line):
        client = Connection(port)
        client.send_request(f"{line}\r\nmn\r\nversion")
        replies = []
        while not (reply := client.read_line()).startswith("VERSION"):
            replies.append(reply)
        return replies

    for line in (template.format(number) for template in templates for number in numbers):
        actual, expected = (list_replies(port, line) for port in (FRONT_END_PORT, ORIGIN_PORT))
        check_promise(actual == expected, f"{line!r} got {actual} instead of {expected}")


def test_get_of_several_batches_waits_once_for_a_silent_switch():
    start_memcached()
    fleet, _ = start_single_worker_front_end()
    client = Connection()
    keys = [f"key{index}" for index in range(200)]
    for key in keys:
        client.set_value(key, "value")

    def measure_get_s():
        start_time = time.monotonic()
        client.send_request("get " + " ".join(keys))
        assert len(client.read_values()[0]) == len(keys)
        return time.monotonic() - start_time

    def count_hits():
        return int(client.get_stats("capsule")["switch_hits"])

    durations_s = []
    for index in range(30):
        wait_until(lambda n=count_hits(): measure_get_s() and count_hits() > n + 400)  # noqa: B008
        fleet.pause("s1", "s2")
        durations_s.append(measure_get_s())
        fleet.resume("s1", "s2")
        time.sleep(0.3 + index / 300)
    # A second wait depends on the phase of the probes, and a stall of the machine looks the same.
    check_promise(sum(duration_s >= 0.3 for duration_s in durations_s) < 4, f"{durations_s}")


def test_items_that_precede_the_front_end_are_cached_until_their_expiry():
    start_memcached()
    fleet, origin = start_fleet(2, allocator_count=1), Connection(ORIGIN_PORT)
    keys = [f"item{exptime}" for exptime in range(15)]
    for exptime, key in enumerate(keys):
        origin.set_value(key, "old", exptime)
    origin.close()
    start_front_end(fleet, "--admission-probability", 1)
    client, origin = Connection(timeout_s=60), Connection(ORIGIN_PORT, timeout_s=60)

    def have_items_expired():
        expired_keys = [key for key in keys if origin.get_value(key) is None]
        # `me` prints the same for the last second of an item as for one without an expiry.
        last_second_keys = [key for key in keys[1::2] if " exp=-1 " in origin.call(f"me {key}")]
        for key in keys[2::2] + last_second_keys:
            client.get_value(key)
        served_keys = [key for key in expired_keys if client.get_value(key)]
        check_promise(not served_keys, f"the expired items {served_keys} were served")
        return expired_keys == keys[1:]

    def is_served_by_switch(key):
        hit_count = client.get_stats("capsule")["switch_hits"]
        assert client.get_value(key) == "old"
        return client.get_stats("capsule")["switch_hits"] != hit_count

    wait_until(have_items_expired)
    wait_until(lambda: is_served_by_switch(keys[0]))
