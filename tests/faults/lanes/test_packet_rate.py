"""The tenants' host has an ample byte rate and a limited packet rate, as cloud machines do."""

import json
import time
from pathlib import Path

import pytest
from harness import BINARY_DIRECTORY, check_promise, run_shell
from harness.callers import Caller, read_network_counter
from harness.network import make_packet_limit_command
from harness.tenant_hosts import LAN_NETWORK, TenantHost, start_fleet_on_lan

SWITCH_COUNT = 12
PACKETS_PER_S = 2500
QUEUE_PACKET_COUNT = 2000

# The first phase sets up the lanes. The second has 16 capsules for each packet that may pass.
WORKLOAD = """
name = "packet_rate"
duration_s = 18
tenants = { count = 24 }
traffic = { rate_per_switch = 50, clients_per_tenant = 1 }
generator = { threads = 1 }
phases = [
  { at_s = 6, traffic = { rate_per_switch = 3400 } },
  { at_s = 14, traffic = { rate_per_switch = 300 } },
]
"""

OPEN_LANES_CODE = """
channels = []
for count in range(2, 22):
    channels.append(capsule.Channel())
    while open("/proc/self/maps").read().count("capsule-lane") < count:
        channels[-1].call(allocation, program)
"""


@pytest.mark.own_cores
def test_tenants_keep_their_rate_with_far_fewer_packets_than_capsules():
    fleet = start_fleet_on_lan(SWITCH_COUNT, f'default_allowed_networks = ["{LAN_NETWORK}"]')
    host = TenantHost(2)
    host.run_shell(make_packet_limit_command("eth0", PACKETS_PER_S, QUEUE_PACKET_COUNT))
    run_shell(make_packet_limit_command(host.link, PACKETS_PER_S, QUEUE_PACKET_COUNT))
    Path("workload.toml").write_text(WORKLOAD)
    arguments = ["workload.toml", "--profile", fleet.profile, "--remote-backends"]
    arguments += ["--all-racks", "--shard", "0/1", "--start-at", int(time.time()) + 8]
    load = host.start_process(
        BINARY_DIRECTORY / "capsule", "bench", *arguments, "--json", env=host.environment
    )
    report = json.loads(load.communicate(timeout=200)[0])
    assert report.get("wrong_answer_count") == 0, report
    for phase in report["phases"][1:]:
        counts = phase["capsules"]
        print(counts, phase["rtt_p50_us"], phase["rtt_p99_us"])
        check_promise(counts["verified"] > 0.9 * counts["scheduled"], counts)
        check_promise(phase["rtt_p50_us"] < 50_000, phase["rtt_p50_us"])


def test_further_lanes_of_a_process_need_no_connection_to_the_switch():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    caller = Caller(fleet, host)
    caller.wait_for_lane()
    open_count = read_network_counter(host, "TcpActiveOpens")
    start_time = time.monotonic()
    caller.take_outcomes(OPEN_LANES_CODE)
    open_count = read_network_counter(host, "TcpActiveOpens") - open_count
    # A secret is valid for at least 2 s.
    check_promise(open_count <= 2 + (time.monotonic() - start_time) / 2, open_count)
