"""Tenant processes that call a counter through a lane, while a test injects faults."""

import contextlib
import json
from pathlib import Path

import capsule
from harness.processes import wait_until
from harness.tenant_hosts import LAN_NETWORK, has_lane, send_request

# It prints the outcomes since the last line of input, after each such line. A line is Python code,
# which runs first.
CALLER_SOURCE = """
import collections, json, os, resource, select, sys, time, capsule
allocation = capsule.Client(sys.argv[1]).open_allocation(int(sys.argv[2]))
program = capsule.Program(".array counts\\n.result total\\nadd_fetch total, counts[0], 1")
channel = capsule.Channel(timeout=float(sys.argv[3]))
batch_size, payload, interval_s = 1, b"", 0.005
outcomes, totals = collections.Counter(), set()
print("ready")
while True:
    for _ in range(batch_size):
        channel.submit(allocation, program, payload=payload)
    while channel.pending_count:
        for reply in channel.poll(1):
            is_repeated = reply.ok and reply.results[0] in totals
            outcomes["repeated" if is_repeated else reply.outcome] += 1
            totals.update(reply.results)
    if select.select([sys.stdin], [], [], interval_s)[0]:
        exec(json.loads(sys.stdin.readline()))
        print(json.dumps(outcomes))
        outcomes.clear()
"""


class Caller:
    """A tenant on `host`, which submits a batch of increments whenever the last has completed."""

    def __init__(self, fleet, host, name="alpha", timeout_s=3.0):
        profile = fleet.create_tenant(name, "--network", LAN_NETWORK)
        self.allocation = fleet.connect_client(profile).create_allocation([capsule.Table(1)])
        self.process = host.start_python(CALLER_SOURCE, profile, self.allocation.id, timeout_s)

    def wait_for_lane(self):
        wait_until(lambda: has_lane(self.process), timeout_s=60)
        self.take_outcomes()
        self.take_outcomes()

    def take_outcomes(self, code="pass"):
        """Returns the counts since the last call. The tenant runs `code` between two batches."""
        return send_request(self.process, code)

    def has_own_relay(self):
        for task in Path(f"/proc/{self.process.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                if (task / "comm").read_text() == "capsule-relay\n":
                    return True
        return False


def read_network_counter(host, name):
    """Returns a counter of nstat, such as "TcpActiveOpens"."""
    return json.loads(host.run_shell(f"nstat -asjz {name}"))["kernel"][name]
