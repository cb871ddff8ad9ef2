"""Resizes of one tenant raise the p99 latency of another by under 1 ms."""

import os
import signal
import statistics
import time

import pytest
from harness import INCREMENT, check_promise, known_bug, start_fleet, start_python

import capsule

pytestmark = pytest.mark.own_cores

CHURN_SOURCE = """
import itertools, sys, capsule
client = capsule.Client(sys.argv[1])
allocation = client.create_allocation([capsule.Table(1024, 20)])
print()
for row_count in itertools.cycle([32768, 1024]):
    client.resize_allocation(allocation, [row_count])
"""


def measure_p99_ms(channel, allocation):
    latencies_ms = []
    for _ in range(400):
        time.sleep(0.001)
        start_time = time.monotonic()
        channel.call(allocation, INCREMENT)
        latencies_ms.append((time.monotonic() - start_time) * 1000)
    return statistics.quantiles(latencies_ms, n=100)[-1]


@known_bug("K21", is_deterministic=False)
def test_switch_that_shares_a_core_with_the_allocators():
    *tenant_cores, fleet_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {fleet_core})
    fleet = start_fleet(1)
    os.sched_setaffinity(0, tenant_cores or {fleet_core})
    client, channel = fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(1)])
    churn = start_python(CHURN_SOURCE, fleet.create_tenant("acme"))
    assert churn.stdout.readline()

    increases_ms = []
    for _ in range(7):
        churn_p99_ms = measure_p99_ms(channel, allocation)
        churn.send_signal(signal.SIGSTOP)
        increases_ms.append(churn_p99_ms - measure_p99_ms(channel, allocation))
        churn.send_signal(signal.SIGCONT)

    assert churn.poll() is None
    check_promise(statistics.median(increases_ms) < 1, f"p99 increases in ms: {increases_ms}")
