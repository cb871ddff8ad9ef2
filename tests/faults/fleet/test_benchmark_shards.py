"""Shards of a benchmark on a running fleet."""

import json
import time
from pathlib import Path

from harness import BINARY_DIRECTORY, add_filter_rules, start_fleet, start_process

WORKLOAD = """
name = "joins"
seed = 1
duration_s = 6
tenants = { count = 8, mix = { cache = 1.0 }, target_utilization = 0.05 }
traffic = { rate_per_switch = 2000, clients_per_tenant = 1 }
churn = { rate = 20, mix = { join = 0.5, leave = 0.5 }, interleave = false }
generator = { threads = 1, wait = "epoll" }
"""


def test_clients_wait_until_the_switch_has_the_endpoints_of_another_shard():
    fleet = start_fleet(2, rack_count=2)
    Path("joins.toml").write_text(WORKLOAD)
    # A command that TCP repeats arrives after the watches have shown its change.
    switch_ips = ", ".join(fleet.get_ip(switch) for switch in ("s1", "s2"))
    add_filter_rules(f"ip daddr {{ {switch_ips} }} tcp dport 7411 numgen inc mod 8 == 0 drop")
    command = [BINARY_DIRECTORY / "capsule", "bench", "joins.toml", "--profile", fleet.profile]
    command += ["--json", "--remote-backends", f"--start-at={time.time() + 8}"]
    shards = [start_process(*command, f"--shard={index}/2") for index in (0, 1)]

    reports = [json.loads(shard.communicate(timeout=90)[0]) for shard in shards]

    assert sum(report["changes"]["join"]["completed"] for report in reports) >= 5
    assert [report["wrong_answers"] for report in reports] == [[], []]
