"""Lanes through an agent carry the load that their network has room for."""

import time

from harness import add_filter_rules, check_promise, known_bug
from harness.callers import Caller
from harness.delay_line import insert_delay_line
from harness.network import make_packet_limit_command
from harness.tenant_hosts import (
    DATA_PORT,
    LAN_NETWORK,
    TenantHost,
    send_request,
    start_fleet_on_lan,
)

import capsule

# After a line of input, each of 60 channels submits a capsule about every 5 ms. It then prints the
# outcomes.
CHANNELS_SOURCE = """
import collections, json, sys, time, capsule
allocation = capsule.Client(sys.argv[1]).open_allocation(int(sys.argv[2]))
program = capsule.Program("reply")
channels = [capsule.Channel() for _ in range(60)]
print("ready")
sys.stdin.readline()
outcomes, round_count = collections.Counter(), 400
while round_count > 0 or any(channel.pending_count for channel in channels):
    for channel in channels:
        try:
            if round_count > 0:
                channel.submit(allocation, program)
        except capsule.errors.RefusedError:
            outcomes["refused"] += 1
        outcomes.update(reply.outcome for reply in channel.poll())
    round_count -= 1
    time.sleep(0.005)
print(json.dumps(outcomes))
"""


# Channels that already have their lanes get every reply under the same limit.
@known_bug("B900", is_deterministic=False)
def test_channels_that_start_at_full_load_on_a_low_packet_rate_get_every_reply():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    profile = fleet.create_tenant("alpha", "--network", LAN_NETWORK)
    allocation = fleet.connect_client(profile).create_allocation([capsule.Table(1)])
    tenant = host.start_python(CHANNELS_SOURCE, profile, allocation.id)
    host.run_shell(make_packet_limit_command("eth0", packets_per_s=600, queue_packet_count=50))

    outcomes = send_request(tenant)

    check_promise(set(outcomes) == {"replied"}, outcomes)


# Without the loss, both get equally many replies.
@known_bug("B967", is_deterministic=False)
def test_lane_on_a_lossy_path_carries_half_as_much_as_plain_udp():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    insert_delay_line(host, round_trip_s=0.02)
    lane_caller = Caller(fleet, host, timeout_s=60)
    lane_caller.wait_for_lane()
    host.environment["CAPSULE_TRANSPORT"] = "udp"
    callers = [lane_caller, Caller(fleet, host, name="beta", timeout_s=60)]
    for protocol in ("tcp", "udp"):
        add_filter_rules(f"{protocol} dport {DATA_PORT} numgen inc mod 100 == 0 drop")
    for caller in callers:
        caller.take_outcomes("batch_size, payload = 250, os.urandom(1000)")

    time.sleep(4)

    lane_count, udp_count = (caller.take_outcomes().get("replied", 0) for caller in callers)
    check_promise(2 * lane_count >= udp_count, f"{lane_count} replies, and {udp_count} by UDP")
