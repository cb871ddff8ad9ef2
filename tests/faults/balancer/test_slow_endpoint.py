"""Endpoint backpressure on a program that may also reply."""

import time

import pytest
from harness import (
    check_promise,
    known_bug,
    start_fleet,
    start_python,
    try_call,
)
from overload.test_overload import SLOW_ENDPOINT_SOURCE

import capsule

REPLY_OR_FORWARD_SOURCE = """
.argument is_hit
  jeq is_hit, 0, miss
  reply
miss:
  forward 0
"""


# An endpoint that waits 50 ms for a core at the start counts as dead, and then gets a flood.
@pytest.mark.own_cores
def test_slow_endpoint_slows_down_a_program_that_may_also_reply():
    fleet, address = start_fleet(1), "127.0.0.1:9000"
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(1)], endpoints=[address])
    endpoint = start_python(SLOW_ENDPOINT_SOURCE, fleet.profile, allocation.id, address)
    assert endpoint.stdout.readline()

    channel, program, replies = capsule.Channel(), capsule.Program(REPLY_OR_FORWARD_SOURCE), []
    assert channel.call(allocation, program, [0]).outcome == "endpoint_replied"
    while len(replies) < 2000:
        has_submitted_all = len(replies) + channel.pending_count == 2000
        if has_submitted_all or try_call(channel.submit, allocation, program, [0])[1]:
            replies += channel.poll(0.1)

    assert any(reply.ok for reply in replies)
    timeout_count = sum(reply.outcome == "timeout" for reply in replies)
    check_promise(timeout_count == 0, f"{timeout_count} of 2000 forwards timed out")


@known_bug("B901", is_deterministic=False)
def test_first_burst_to_a_slow_endpoint_is_refused_or_completes_within_two_timeouts():
    fleet, address = start_fleet(1), "127.0.0.1:9000"
    allocation = fleet.connect_client().create_allocation([capsule.Table(1)], endpoints=[address])
    endpoint = start_python(SLOW_ENDPOINT_SOURCE, fleet.profile, allocation.id, address)
    assert endpoint.stdout.readline()

    channel, program = capsule.Channel(), capsule.Program("forward 0")
    for _ in range(800):
        try_call(channel.submit, allocation, program)
    deadline = time.monotonic() + 2
    while channel.pending_count and time.monotonic() < deadline:
        channel.poll(0.1)

    check_promise(channel.pending_count == 0, f"{channel.pending_count} forwards are still pending")
