"""A switch returns to its earlier rate after a short stall."""

import json
import subprocess
from pathlib import Path

import pytest
from harness import BINARY_DIRECTORY, check_promise, known_bug

pytestmark = pytest.mark.own_cores

WORKLOAD_TEMPLATE = """
name = "stall"
duration_s = 6
fleet = {{ switches = 1, allocators = 1 }}
tenants = {{ count = 15 }}
traffic = {{ rate_per_switch = {rate}, client_sockets = 8, transport = "udp" }}
phases = [{{ at_s = 1 }}, {{ at_s = 3 }}, {{ at_s = 4 }}]
faults = [{{ at_s = 3, duration_s = 0.08, kind = "pause", target = "switch:any" }}]
"""


def measure_rates(rate):
    """Returns the verified capsules a second before the stall, and from 1 s after it."""
    Path("stall.toml").write_text(WORKLOAD_TEMPLATE.format(rate=rate))
    command = [BINARY_DIRECTORY / "capsule", "bench", "stall.toml", "--json"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    assert report["wrong_answer_count"] == 0
    _, before, _, after = report["phases"]
    return before["verified_per_s"], after["verified_per_s"]


@known_bug("K17", is_deterministic=False)
def test_merged_udp_traffic_returns_to_its_rate_after_a_stall():
    """Only a load near the capacity of these cores shows the bug, so a bisection finds that."""
    low_rate, high_rate = 0, 6_400_000
    for _ in range(6):
        rate = (low_rate + high_rate) // 2
        rate_before, rate_after = measure_rates(rate)
        if rate_before < 0.95 * rate:
            high_rate = rate
            continue
        low_rate = rate
        check_promise(
            rate_after > 0.85 * rate_before, f"{rate_before:.0f}/s fell to {rate_after:.0f}/s"
        )
