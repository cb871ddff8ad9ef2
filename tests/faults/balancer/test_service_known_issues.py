"""The open case of endpoint backpressure, and the balancer's bypass during shrinks."""

import time

from balancer.test_balancer_bypass import BACKEND_SOURCE, FLOW_COUNT, route_during_silence
from harness import (
    check_promise,
    known_bug,
    start_fleet,
    start_python,
    try_call,
    wait_until,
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


@known_bug("K17")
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


def test_new_flows_bypass_after_repeated_shrinks(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet, word_count = start_fleet(1), 500_000
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(word_count))
    backends = start_python(BACKEND_SOURCE, fleet.profile, allocation.id, FLOW_COUNT)
    assert backends.stdout.readline()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    wait_until(lambda: list(balancer.list_backends().values()) == [0, 1])

    # An uninterrupted scan takes about 3 s.
    for _ in range(30):
        time.sleep(0.5)
        word_count -= 2000
        client.resize_allocation(allocation, capsule.get_row_counts(allocation, word_count))

    replies = route_during_silence(balancer, allocation, range(FLOW_COUNT, 2 * FLOW_COUNT))
    assert {reply.backend for reply in replies} == {1}
    waiting_count = sum(reply.state != "unpinned" for reply in replies)
    check_promise(waiting_count == 0, f"{waiting_count} new flows waited for the switch")
