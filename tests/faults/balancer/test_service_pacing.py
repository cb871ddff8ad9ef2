"""The rate at which Python batches send capsules."""

import time

from harness import check_promise, start_fleet, start_python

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
