"""Python objects under garbage collection, threads, signals and pauses."""

import gc
import signal
import time
import weakref

import pytest
from harness import (
    INCREMENT,
    check_promise,
    poll_until,
    run_in_background,
    start_fleet,
    start_python,
)

import capsule

# Runs a batch that never completes. SIGUSR1 makes calls on the same channel.
SIGNALED_SOURCE = """
import capsule, signal, sys
allocation = (client := capsule.Client(sys.argv[1])).open_allocation(int(sys.argv[2]))
channel, program = capsule.Channel(timeout=600), capsule.Program("reply")

def handle_signal(*_):
    assert channel.call(allocation, program).ok
    assert channel.call_many(allocation, program, [()])[0].ok
    raise KeyboardInterrupt

signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGUSR1, handle_signal)
try:
    channel.call_many(allocation, capsule.Program("forward 0"), [()])
except KeyboardInterrupt:
    assert channel.call_many(allocation, program, [()])[0].ok
"""

THROTTLED_SOURCE = """
import capsule, sys
allocation = (client := capsule.Client(sys.argv[1])).create_allocation([capsule.Table(16)])
print("started")
replies = capsule.Channel().call_many(allocation, capsule.Program("reply"), [()] * 1000)
print(sum(reply.outcome == "throttled" for reply in replies))
"""


def accept_forwards(allocation):
    endpoint = capsule.Endpoint()
    endpoint.accept(allocation)
    return endpoint


def submit_capsule(allocation):
    channel = capsule.Channel()
    channel.submit(allocation, INCREMENT)
    return channel


def test_every_holder_of_a_handle_keeps_its_client_running():
    fleet = start_fleet()
    servers = [capsule.CacheServer()]
    endpoints = [servers[0].address]
    for tables, make_holder in [
        ([capsule.Table(16)], lambda allocation: allocation),
        ([capsule.Table(16)], accept_forwards),
        ([capsule.Table(16)], submit_capsule),
        (capsule.Cache.make_tables(50_000), capsule.Cache),
        (capsule.Cache.make_tables(50_000), lambda cache: servers[0].serve(cache) or servers.pop()),
        (capsule.HeavyHitters.make_tables(50_000), capsule.HeavyHitters),
        (capsule.LoadBalancer.make_tables(50_000), capsule.LoadBalancer),
    ]:
        client = fleet.connect_client()
        holder = make_holder(client.create_allocation(tables, endpoints=endpoints))
        client = weakref.ref(client)
        gc.collect()
        check_promise(client() is not None, f"the client of {holder} was collected")
        del holder
        gc.collect()
        assert client() is None


def test_handle_without_a_named_client_reports_a_crash():
    fleet = start_fleet()
    allocation = fleet.connect_client().create_allocation([capsule.Table(16)])
    gc.collect()
    fleet.kill(f"s{allocation.info.switch_id}")
    is_lost = poll_until(lambda: allocation.notice and allocation.notice.kind == "lost", 15)
    check_promise(is_lost, f"the notice is {allocation.notice}")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGUSR1])
def test_signal_ends_a_batch_that_gets_no_reply(signal_number):
    fleet = start_fleet()
    client, endpoint = fleet.connect_client(), capsule.Endpoint()
    allocation = client.create_allocation([capsule.Table(16)], endpoints=[endpoint.address])
    endpoint.accept(allocation)
    process = start_python(SIGNALED_SOURCE, fleet.profile, allocation.id)
    assert endpoint.poll(30)
    process.send_signal(signal_number)
    check_promise(poll_until(lambda: process.poll() == 0, 15), "the batch did not end")


def test_waiting_poll_does_not_block_other_threads():
    fleet = start_fleet()
    client, endpoint, channel = (
        fleet.connect_client(),
        capsule.Endpoint(),
        capsule.Channel(timeout=60),
    )
    allocation = client.create_allocation([capsule.Table(16)], endpoints=[endpoint.address])
    endpoint.accept(allocation)
    program = capsule.Program("forward 0")
    durations = []
    for _ in range(15):
        replies = run_in_background(channel.poll, 3)
        time.sleep(0.005)
        start_time = time.monotonic()
        channel.submit(allocation, program)
        duration = time.monotonic() - start_time
        channel.flush()
        forward = endpoint.poll(30)[0]
        idle_poll = run_in_background(endpoint.poll, 0.2)
        time.sleep(0.005)
        start_time = time.monotonic()
        endpoint.reply(forward)
        durations.append(max(duration, time.monotonic() - start_time))
        endpoint.flush()
        assert (replies.result() or channel.poll(30))[0].ok and not idle_poll.result()
    # A poll that holds the lock releases it every 50 ms at best.
    check_promise(min(durations) < 0.02, f"the calls took {durations} s")


def test_batch_resends_throttled_capsules_after_a_pause():
    fleet = start_fleet()
    profile = fleet.create_tenant("slow")
    fleet.connect_client().update_tenant("slow", max_packets_per_s=300)
    process = start_python(THROTTLED_SOURCE, profile)
    process.stdout.readline()
    for _ in range(5):
        time.sleep(0.3)
        process.send_signal(signal.SIGSTOP)
        time.sleep(1.2)
        process.send_signal(signal.SIGCONT)
    throttled_count = int(process.stdout.readline())
    check_promise(throttled_count == 0, f"{throttled_count} capsules stayed throttled")


def test_repeated_clear_does_not_run_in_a_new_epoch():
    fleet = start_fleet()
    client = fleet.connect_client()
    allocation, request_id = client.create_allocation([capsule.Table(1)]), client.fetch_request_id()
    client.clear_memory(allocation, request_id=request_id)
    fleet.kill(f"s{allocation.info.switch_id}")
    assert poll_until(lambda: allocation.info.epoch == 2, 30)
    allocation.adopt_epoch(2)

    with pytest.raises(capsule.CapsuleError, match="request_id needs epoch"):
        client.clear_memory(allocation, request_id=request_id)
    with pytest.raises(capsule.StateLostError):
        client.clear_memory(allocation, request_id=request_id, epoch=2)
    with pytest.raises(capsule.StateLostError):
        client.clear_memory(allocation, request_id=request_id, epoch=1)


def test_cache_store_can_call_its_server():
    source = """
import sys, capsule
server = capsule.CacheServer()
tables = capsule.Cache.make_tables(1000)
allocation = capsule.Client(sys.argv[1]).create_allocation(tables, endpoints=[server.address])
class Store(dict):
    def get(self, key):
        assert "reads" in server.get_counters(allocation)
        try:
            server.serve(allocation, self)
        except capsule.CapsuleError as error:
            return str(error).encode()
server.serve(allocation, Store())
print(capsule.Cache(allocation, timeout=10).get("key"))
"""
    output = start_python(source, start_fleet(1).profile).communicate(timeout=60)[0]
    check_promise("cannot call Serve" in output, f"the program printed {output!r}")


def test_cache_store_can_close_its_server_and_a_later_close_waits():
    source = """
import sys, threading, time, capsule
server, closed = capsule.CacheServer(), threading.Event()
tables = capsule.Cache.make_tables(1000)
allocation = capsule.Client(sys.argv[1]).create_allocation(tables, endpoints=[server.address])
class Store(dict):
    def get(self, key):
        server.close()
        closed.set()
    def __del__(self):
        server.close()
        time.sleep(0.5)
        print("released")
server.serve(allocation, Store())
while not closed.is_set():
    try:
        capsule.Cache(allocation).get("key")
    except capsule.UnavailableError:
        pass
server.close()
print("closed")
"""
    process = start_python(source, start_fleet(1).profile)
    output = process.communicate(timeout=60)[0]
    check_promise(output == "released\nclosed\n", f"the program printed {output!r}")
    assert process.returncode == 0
