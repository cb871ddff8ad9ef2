"""Runs a workload, and prints its refusals and the words that moves have copied in each phase.

Usage: python3 bench/placement/count_copies.py build/bin/capsule bench/workloads/full.toml
"""

import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass
class Change:
    unix_s: float
    added_word_count: int
    copied_word_count: int


def run_workload(capsule: str, workload: str, directory: Path) -> tuple[dict[str, Any], list[str]]:
    """Returns the benchmark's report, and the lines of a watch of all allocations."""
    state_directory = directory / "state"
    command = [capsule, "bench", workload, "--json", "--state-directory", str(state_directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as bench:
        assert bench.stderr is not None
        for line in bench.stderr:
            if b"verified/s" in line:
                break
        profile = state_directory / "profile.toml"
        with (directory / "watch").open("w") as output:
            watch_command = [capsule, "--json", "--profile", str(profile), "alloc", "watch"]
            with subprocess.Popen(watch_command, stdout=output) as watch:
                report = json.loads(bench.communicate()[0])
                watch.terminate()
    return report, (directory / "watch").read_text().splitlines()


def list_changes(watch_lines: list[str]) -> list[Change]:
    changes = []
    allocations: dict[str, dict[str, Any]] = {}
    for entry in map(json.loads, watch_lines):
        after = entry.get("allocation")
        if not after or after["switch_id"] is None:
            continue
        before = allocations.get(after["id"], {"word_count": 0, "switch_id": None})
        allocations[after["id"]] = after
        changes.append(
            Change(
                entry["unix_time_ms"] / 1000,
                max(0, after["word_count"] - before["word_count"]),
                before["word_count"] if before["switch_id"] != after["switch_id"] else 0,
            )
        )
    return changes


def describe_phase(phase: dict[str, Any], changes: list[Change], start_unix_s: float) -> str:
    counts = [phase["changes"][kind] for kind in ("join", "grow")]
    refusal_count = sum(count["refused"] for count in counts)
    request_count = refusal_count + sum(count["completed"] for count in counts)
    move_times = [change.unix_s - start_unix_s for change in changes if change.copied_word_count]
    added_word_count = sum(change.added_word_count for change in changes)
    copied_word_count = sum(change.copied_word_count for change in changes)
    return (
        f"{refusal_count} of {request_count} refused, {added_word_count} words granted, "
        f"{copied_word_count} copied by {len(move_times)} moves, the last at "
        f"{max(move_times, default=0):.1f} s, resize p99 {phase['resize_p99_ms']} ms, "
        f"bystanders' p99 {phase['bystander_p99_increase_us']:+} us"
    )


def main() -> None:
    capsule, workload = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        report, watch_lines = run_workload(capsule, workload, Path(directory))
    changes = list_changes(watch_lines)
    start_unix_s = report["start_unix_s"]
    for phase in report["phases"]:
        start_s, end_s = phase["at_s"], phase["at_s"] + phase["duration_s"]
        # The watch begins with a list of all allocations.
        selected = [c for c in changes if max(start_s, 3) <= c.unix_s - start_unix_s < end_s]
        print(f"{start_s} to {end_s} s: {describe_phase(phase, selected, start_unix_s)}")
    print({key: report[key] for key in ("end_utilization", "first_refusal_utilization", "passed")})


if __name__ == "__main__":
    main()
