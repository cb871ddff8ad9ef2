"""A cache's origin with a slow store, and when it is replaced or closed."""

import os
import signal
import time

import pytest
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
from harness.network import add_nft_rules

import capsule

ORIGIN_GROUP_ID = 6000
ORIGIN_SOURCE = """
import sys, capsule
def adopt_epoch(notice):
    if notice.kind == "lost":
        allocation.adopt_epoch(notice.epoch)
client, server = capsule.Client(sys.argv[1], on_notice=adopt_epoch), capsule.CacheServer()
allocation = client.open_allocation(int(sys.argv[2]))
if sys.argv[3:]:
    print(server.address)
    input()
else:
    client.set_endpoints(allocation, [server.address])
class Store(dict):
    def get(self, key):
        if key == b"close":
            server.close()
        return super().get(key)
try:
    server.serve(allocation, Store())
    print(server.address)
except capsule.UnavailableError:
    print("unavailable")
input()
"""


class SlowStore(dict):
    def __init__(self, latency_s):
        self.latency_s = latency_s
        self.read_count = 0

    def get(self, key):
        self.read_count += 1
        time.sleep(self.latency_s)
        return key


def create_cache(client, endpoints=()):
    return client.create_allocation(capsule.Cache.make_tables(10000), endpoints=list(endpoints))


def start_origin(fleet, allocation, is_behind_nat=False, group=None):
    """Returns the process and its address. Behind a NAT, it serves after a line of input."""
    options = ["--behind-nat"] if is_behind_nat else []
    process = start_python(ORIGIN_SOURCE, fleet.profile, allocation.id, *options, group=group)
    return process, process.stdout.readline().strip()


@pytest.mark.parametrize("uses_udp", [False, True])
def test_slow_store_is_read_once_for_each_read(uses_udp):
    if uses_udp:
        os.environ["CAPSULE_TRANSPORT"] = "udp"
    client, server, store = start_fleet(2).connect_client(), capsule.CacheServer(), SlowStore(0.3)
    allocation = create_cache(client, [server.address])
    server.serve(allocation, store)
    cache = capsule.Cache(allocation, timeout=20)
    keys = [b"a", b"b", b"c"]
    assert [cache.get(key) for key in keys] == keys
    check_promise(store.read_count == len(keys), f"the store was read {store.read_count} times")


@pytest.mark.parametrize("is_replaced", [False, True])
def test_origin_without_a_lease_resumes_in_a_new_epoch_unless_it_was_replaced(is_replaced):
    fleet = start_fleet(4)
    client = fleet.connect_client()
    allocation = create_cache(client)
    cache = capsule.Cache(allocation, timeout=5)
    origin, address = start_origin(fleet, allocation)
    cache.put("key", "old")
    origin.send_signal(signal.SIGSTOP)
    if is_replaced:
        successor, _ = start_origin(fleet, allocation)
        cache.put("key", "new")
        successor.kill()
    else:
        time.sleep(5)
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    allocation.adopt_epoch(2)
    client.set_endpoints(allocation, [address])
    origin.send_signal(signal.SIGCONT)

    if is_replaced:
        value = poll_until(lambda: try_call(cache.get, "key")[0], 3)
        check_promise(value is None, f"the replaced origin returned {value}")
        check_promise(try_call(cache.put, "key", "x")[1], "the replaced origin applied a write")
    else:
        wait_until(lambda: try_call(cache.get, "key")[0] == b"old")
        wait_until(lambda: try_call(cache.put, "key", "x")[1] is None)


@pytest.mark.parametrize("has_allocators", [True, False])
def test_origin_that_was_replaced_at_the_same_address_does_not_resume(has_allocators):
    os.environ["CAPSULE_TRANSPORT"] = "udp"
    fleet = start_fleet(4)
    allocation = create_cache(fleet.connect_client(), ["127.0.0.1:9000"])
    cache = capsule.Cache(allocation, timeout=5)

    def translate_address(address):
        clear_filter_rules()
        add_filter_rules(f"udp dport 9000 udp dport set {address.split(':')[1]}")

    origin, address = start_origin(fleet, allocation, is_behind_nat=True)
    successor, successor_address = start_origin(fleet, allocation, is_behind_nat=True)

    def serve_value(process, process_address, value):
        translate_address(process_address)
        print(file=process.stdin, flush=True)
        output = process.stdout.readline().strip()
        assert output
        if output == "unavailable":
            return False
        cache.put("key", value)
        return True

    assert serve_value(origin, address, "old")
    origin.send_signal(signal.SIGSTOP)
    stopped_nodes = [] if has_allocators else ["a1", "a2", "a3"]
    fleet.kill(*stopped_nodes)
    is_replaced = serve_value(successor, successor_address, "new")
    assert is_replaced or not has_allocators
    if not is_replaced:
        check_promise(try_call(cache.put, "key", "new")[1], "a failed Serve accepted a write")
    successor.kill()
    fleet.start(*stopped_nodes)
    fleet.wait_until_ready()
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    allocation.adopt_epoch(2)
    translate_address(address)
    origin.send_signal(signal.SIGCONT)

    value = poll_until(lambda: try_call(cache.get, "key")[0], 3 if has_allocators else 30)
    expected_value = None if is_replaced else b"old"
    check_promise(value == expected_value, f"the origin returned {value}, not {expected_value}")


@pytest.mark.usefixtures("each_network_transport")
def test_running_origin_without_a_lease_resumes_after_endpoint_updates():
    fleet = start_fleet(4)
    client = fleet.connect_client()
    allocation = create_cache(client, ["127.0.0.1:9000"])
    cache = capsule.Cache(allocation, timeout=5)
    origin, address = start_origin(fleet, allocation, is_behind_nat=True)
    nat_rule = f"udp dport 9000 udp dport set {address.split(':')[1]}"
    add_filter_rules(nat_rule)
    print(file=origin.stdin, flush=True)
    assert origin.stdout.readline()
    cache.put("key", "old")

    add_filter_rules(SILENCE_RULE)
    time.sleep(6)
    for port in [9001, 9002]:
        client.set_endpoints(allocation, ["127.0.0.1:9000", f"127.0.0.1:{port}"])
        time.sleep(1)
    fleet.kill(f"s{allocation.info.switch_id}")
    clear_filter_rules()
    add_filter_rules(nat_rule)
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    allocation.adopt_epoch(2)

    value = poll_until(lambda: try_call(cache.get, "key")[0], 30)
    check_promise(value == b"old", f"the origin returned {value}")


@pytest.mark.usefixtures("each_transport")
def test_origin_resumes_after_its_own_late_takeover_record():
    fleet = start_fleet(4)
    client = fleet.connect_client()
    allocation = create_cache(client)
    first_origin, address = start_origin(fleet, allocation)
    first_origin.kill()
    first_origin.wait()
    wait_until(lambda: list(allocation.info.endpoints) == [address])
    fleet.pause("a1", "a2", "a3")
    server = capsule.CacheServer(address)
    serve_call = run_in_background(server.serve, allocation, {b"key": b"value"})
    time.sleep(0.5)
    check_promise(not serve_call.done(), "Serve ended before its takeover was recorded")
    fleet.resume("a1", "a2", "a3")
    serve_call.result()
    fleet.pause("a1", "a2", "a3")
    fleet.kill(f"s{allocation.info.switch_id}")
    time.sleep(7)
    fleet.resume("a1", "a2", "a3")
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    allocation.adopt_epoch(2)

    cache = capsule.Cache(allocation, timeout=5)
    check_promise(poll_until(lambda: try_call(cache.get, "key")[0], 30), "reads did not resume")


def test_origin_resumes_in_an_epoch_that_it_could_not_reach_under_its_lease():
    os.environ["CAPSULE_TRANSPORT"] = "udp"
    fleet = start_fleet(4)
    allocation, api = create_cache(fleet.connect_client()), fleet.connect_api()
    _, address = start_origin(fleet, allocation, group=ORIGIN_GROUP_ID)
    # The origin still gets forwards, but its capsules are dropped.
    rule = f"meta skgid {ORIGIN_GROUP_ID} ip daddr {fleet.ip_prefix}.2.0/24 mark set 1"
    add_nft_rules("origin", "type filter hook output priority 0", [rule])
    add_filter_rules(f"mark 1 udp sport != {address.split(':')[1]} drop")
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    allocation.adopt_epoch(2)
    cache = capsule.Cache(allocation, timeout=1)

    api.call("UpdateAllocation", allocation_id=allocation.id, metadata=b"")
    fleet.pause(*fleet.allocators)
    try_call(cache.get, "key")
    time.sleep(6)
    fleet.resume(*fleet.allocators)
    clear_filter_rules()

    has_resumed = poll_until(lambda: try_call(cache.put, "key", "value")[1] is None, 30)
    check_promise(has_resumed, "writes did not resume")


@pytest.mark.usefixtures("each_transport")
def test_origin_resumes_after_an_outage_with_one_foreign_update():
    fleet = start_fleet(4)
    allocation, api = create_cache(fleet.connect_client()), fleet.connect_api()
    origin, _ = start_origin(fleet, allocation)
    fleet.pause(*fleet.allocators)
    fleet.kill(f"s{allocation.info.switch_id}")
    # After 2.5 s the origin asks the allocators for a lease, which would last until 7.5 s.
    time.sleep(8.5)
    origin.send_signal(signal.SIGSTOP)
    fleet.resume(*fleet.allocators)
    wait_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"))
    api.call("UpdateAllocation", allocation_id=allocation.id, metadata=b"")
    allocation.adopt_epoch(2)
    origin.send_signal(signal.SIGCONT)

    cache = capsule.Cache(allocation, timeout=5)
    has_resumed = poll_until(lambda: try_call(cache.put, "key", "value")[1] is None, 30)
    check_promise(has_resumed, "writes did not resume")


def test_read_outlasts_a_switch_crash_while_the_origin_reads_its_store():
    fleet = start_fleet(3)
    client, server, store = fleet.connect_client(), capsule.CacheServer(), SlowStore(3)
    allocation = create_cache(client, [server.address])
    server.serve(allocation, store)
    read = run_in_background(try_call, capsule.Cache(allocation, timeout=20).get, "key")
    wait_until(lambda: store.read_count)
    switch = f"s{allocation.info.switch_id}"
    fleet.kill(switch)
    fleet.start(switch)

    value, error = read.result()
    check_promise(value == b"key", f"the read failed: {error}")


def test_store_can_close_its_own_server():
    fleet = start_fleet(2)
    client = fleet.connect_client()
    allocation = create_cache(client)
    origin, _ = start_origin(fleet, allocation)
    cache = capsule.Cache(allocation)
    wait_until(lambda: try_call(cache.get, "close") and try_call(cache.put, "key", "value")[1])
    origin.communicate("\n", timeout=30)
    check_promise(origin.returncode == 0, f"the origin exited with {origin.returncode}")


def test_concurrent_serve_calls_leave_a_working_origin():
    client, server, store = start_fleet(2).connect_client(), capsule.CacheServer(), SlowStore(0.02)
    allocation = create_cache(client, [server.address])
    server.serve(allocation, store)
    cache = capsule.Cache(allocation, timeout=10)
    for index in range(30):
        # The server's thread is in the store while the takeovers end.
        calls = [run_in_background(try_call, cache.get, f"key{index}")]
        for _ in range(3):
            time.sleep(index / 10_000)
            calls.append(run_in_background(try_call, server.serve, allocation, store))
        errors = [call.result()[1] for call in calls][1:] + [try_call(cache.put, "key", "x")[1]]
        check_promise(not any(errors), f"three Serve calls and a write returned {errors}")
