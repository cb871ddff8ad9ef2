"""A blocking call of the Python package lets other threads and Ctrl-C through."""

import itertools
import signal
import threading
import time

from harness import (
    INCREMENT,
    check_promise,
    poll_until,
    run_in_background,
    start_fleet,
    start_python,
    try_call,
)

import capsule

BATCH_SOURCE = """
import signal, sys, capsule
signal.signal(signal.SIGINT, signal.default_int_handler)
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
try:
    capsule.Channel(timeout=60).call_many(allocation, capsule.Program("forward 0"), [()] * 100000)
except KeyboardInterrupt:
    print("interrupted")
"""

GET_MANY_SOURCE = """
import signal, sys, capsule
signal.signal(signal.SIGINT, signal.default_int_handler)
cache = capsule.Cache(capsule.Client(sys.argv[1]).open_allocation(int(sys.argv[2])))
try:
    cache.get_many([b"first"] * 100000 + [b"last"])
except KeyboardInterrupt:
    print("interrupted")
"""


def test_polling_thread_does_not_starve_submit():
    client = start_fleet().connect_client()
    allocation = client.create_allocation([capsule.Table(16)])
    channel, stop_event = capsule.Channel(), threading.Event()

    def poll_repeatedly():
        while not stop_event.is_set():
            channel.poll(1)

    run_in_background(poll_repeatedly)
    try:
        for _ in range(30):
            time.sleep(0.12)
            submit = run_in_background(channel.submit, allocation, INCREMENT)
            check_promise(poll_until(submit.done, 0.5), "submit waited for over 0.5 s")
            submit.result()
    finally:
        stop_event.set()


def test_ctrl_c_interrupts_a_batch_that_gets_no_reply():
    fleet = start_fleet()
    client, endpoint = fleet.connect_client(), capsule.Endpoint()
    allocation = client.create_allocation([capsule.Table(16)], endpoints=[endpoint.address])
    endpoint.accept(allocation)
    process = start_python(BATCH_SOURCE, fleet.profile, allocation.id)
    assert endpoint.poll(30)

    process.send_signal(signal.SIGINT)

    has_exited = poll_until(lambda: process.poll() is not None, 8)
    check_promise(has_exited, "the process still runs 8 s after SIGINT")
    assert process.stdout.read() == "interrupted\n"


def test_ctrl_c_interrupts_get_many():
    fleet = start_fleet(1)
    client, server = fleet.connect_client(), capsule.CacheServer()
    tables = capsule.Cache.make_tables(10000)
    allocation = client.create_allocation(tables, endpoints=[server.address])
    read_keys = set()

    class InterruptingStore(dict):
        def get(self, key):
            if not read_keys:
                process.send_signal(signal.SIGINT)
            read_keys.add(key)
            return key

    server.serve(allocation, InterruptingStore())
    process = start_python(GET_MANY_SOURCE, fleet.profile, allocation.id)

    assert process.stdout.read() == "interrupted\n"
    check_promise(b"last" not in read_keys, "get_many read every key after SIGINT")


def test_load_balancer_constructor_releases_the_gil():
    fleet = start_fleet(1)
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(10000))
    capsule.LoadBalancer(allocation).set_backend("127.0.0.1:9000")
    fleet.pause("s1", *fleet.allocators)
    tick_times = [time.monotonic()]

    constructor = run_in_background(try_call, capsule.LoadBalancer, allocation)
    while not constructor.done():
        tick_times.append(time.monotonic())
        time.sleep(0.01)
    tick_times.append(time.monotonic())

    longest_gap_s = max(later - earlier for earlier, later in itertools.pairwise(tick_times))
    check_promise(longest_gap_s < 0.7, f"another thread was blocked for {longest_gap_s:.2f} s")
