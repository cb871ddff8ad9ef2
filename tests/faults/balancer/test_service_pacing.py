"""The rates at which Python batches and a load balancer's pin scans send capsules."""

import itertools
import time

from balancer.test_balancer_bypass import BACKEND_SOURCE, FLOW_COUNT, route_during_silence
from harness import INCREMENT, check_promise, poll_until, start_fleet, start_python

import capsule

# Answers the first forward at once, and each other one after 0.3 s, without a queue.
CONCURRENT_ENDPOINT_SOURCE = """
import sys, time, capsule
client, endpoint = capsule.Client(sys.argv[1]), capsule.Endpoint(sys.argv[3])
endpoint.accept(client.open_allocation(int(sys.argv[2])))
print()
pending, delay_s = [], 0
while True:
    for forward in endpoint.poll(0.005):
        pending.append((time.monotonic() + delay_s, forward))
        delay_s = 0.3
    while pending and pending[0][0] <= time.monotonic():
        endpoint.reply(pending.pop(0)[1])
"""
BALANCER_SOURCE = """
import sys, capsule
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
print()
input()
balancer = capsule.LoadBalancer(allocation)
input()
"""


def test_one_fast_reply_does_not_serialize_a_batch():
    fleet, address = start_fleet(1), "127.0.0.1:9000"
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(1)], endpoints=[address])
    endpoint = start_python(CONCURRENT_ENDPOINT_SOURCE, fleet.profile, allocation.id, address)
    assert endpoint.stdout.readline()

    start_time = time.monotonic()
    replies = capsule.Channel().call_many(allocation, capsule.Program("forward 0"), [()] * 150)
    duration_s = time.monotonic() - start_time

    assert any(reply.ok for reply in replies[1:])
    # One forward at a time takes 35 s.
    check_promise(duration_s < 15, f"the batch took {duration_s:.1f} s")


def test_pin_scans_do_not_throttle_other_capsules_of_the_tenant():
    fleet = start_fleet(1)
    profile = fleet.create_tenant("limited", "--max-rate", 10_000)
    client = fleet.connect_client(profile)
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(262_144))
    counter = client.create_allocation([capsule.Table(1)])
    for port in [9000, 9001]:
        capsule.LoadBalancer(allocation, timeout=20).set_backend(f"127.0.0.1:{port}")
    workers = [start_python(BALANCER_SOURCE, profile, allocation.id) for _ in range(16)]
    assert all(worker.stdout.readline() for worker in workers)
    # The bucket refills after this process's own scan.
    time.sleep(25)
    for worker in workers:
        print(file=worker.stdin, flush=True)

    channel, throttled_count = capsule.Channel(), 0
    for _ in range(300):
        for _ in range(30):
            channel.submit(counter, INCREMENT)
        while channel.pending_count:
            throttled_count += sum(reply.outcome == "throttled" for reply in channel.poll(1))
        time.sleep(0.01)
    check_promise(throttled_count == 0, f"{throttled_count} capsules were throttled")


# Sends a quarter of 50,000 capsules a second, in bursts of more than half of the bucket.
BURST_SOURCE = """
import sys, time, capsule
client = capsule.Client(sys.argv[1])
allocation, channel = client.create_allocation([capsule.Table(1)]), capsule.Channel()
program = capsule.Program("reply")
channel.call(allocation, program)
print()
while True:
    for _ in range(3500):
        channel.submit(allocation, program)
    while channel.pending_count:
        channel.poll(1)
    time.sleep(0.25)
"""


def test_bursts_within_the_limit_do_not_stall_a_pin_scan(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    profile = fleet.create_tenant("limited", "--max-rate", 50_000)
    client = fleet.connect_client(profile)
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(300_000))
    assert start_python(BACKEND_SOURCE, profile, allocation.id, FLOW_COUNT).stdout.readline()
    # The scan of that process ends.
    time.sleep(5)
    sender = start_python(BURST_SOURCE, profile)
    assert sender.stdout.readline()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    time.sleep(15)
    sender.kill()

    new_flows = itertools.count(FLOW_COUNT)

    def bypasses_new_flow():
        return route_during_silence(balancer, allocation, [next(new_flows)])[0].state == "unpinned"

    check_promise(poll_until(bypasses_new_flow, 30, interval_s=1), "new flows kept waiting")
