#!/usr/bin/python3
"""Counts the instructions for each capsule of the main job's traffic. See docs/benchmark.md."""

import argparse
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from callgrind_profile import CALLGRIND_COMMAND, attribute_costs, parse_costs

DIRECTORY = Path(__file__).resolve().parent
# A switch reports its counters once a second.
REPORT_DELAY_S = 2.5
Costs = dict[str, float]


def run_capsule(command: Sequence[str | Path], directory: Path) -> Any:
    """Returns the JSON output of a command for the cluster in `directory`."""
    result = subprocess.run(
        [*command, "--json", "--profile", directory / "cluster/profile.toml"],
        text=True,
        capture_output=True,
        check=False,
    )
    if not result.stdout:
        sys.exit(f"{shlex.join(map(str, command))} failed: {result.stderr}")
    return json.loads(result.stdout)


def run_workload(command: Sequence[str | Path], name: str, directory: Path) -> int:
    """Returns the number of verified capsules. An overloaded run is expected."""
    report = run_capsule([*command, "bench", DIRECTORY / f"{name}.toml"], directory)
    if report["wrong_answer_count"] > 0 or report["violation_count"] > 0:
        sys.exit(f"{name}.toml: {report['wrong_answers'] + report['violations']}")
    return int(report["capsules"]["verified"])


@contextmanager
def start_cluster(capsule: Path, switch_count: int, directory: Path) -> Iterator[None]:
    state = ["--state-directory", str(directory / "cluster")]
    try:
        options = ["--switches", str(switch_count), "--allocators", "1"]
        subprocess.run([capsule, "up", *options, *state], stdout=subprocess.DEVNULL, check=True)
        yield
    finally:
        subprocess.run([capsule, "down", *state], stdout=subprocess.DEVNULL, check=False)


def divide_costs(costs: Counter[int], program: Path, capsule_count: int) -> Costs:
    return {file: cost / capsule_count for file, cost in attribute_costs(costs, program).items()}


def measure_tenants(binary_directory: Path, directory: Path) -> Costs:
    """Returns the generator thread's instructions for each verified capsule, by file."""
    capsule = binary_directory / "capsule"
    command = [
        *CALLGRIND_COMMAND,
        f"--callgrind-out-file={directory}/profile",
        "--toggle-collect=capsule::loadgen::Worker::Run(*",
        "--zero-before=capsule::loadgen::Worker::EndWarmup()",
        "--dump-before=capsule::loadgen::Worker::MarkDrained()",
        str(capsule),
    ]
    with start_cluster(capsule, 12, directory):
        verified_count = run_workload(command, "tenants", directory)
    return divide_costs(parse_costs(directory / "profile.1", capsule), capsule, verified_count)


def measure_switch(binary_directory: Path, directory: Path) -> Costs:
    """Returns the packet thread's instructions for each execution, by file."""
    # The launcher starts the programs of its own directory.
    capsule = Path(shutil.copy(binary_directory / "capsule", directory))
    (directory / "capsule-allocator").symlink_to(binary_directory / "capsule-allocator")
    switch = binary_directory / "capsule-switch"
    options = ["--separate-threads=yes", f"--callgrind-out-file={directory}/profile.%p"]
    wrapper = directory / "capsule-switch"
    wrapper.write_text(
        f'#!/bin/sh\nexec {shlex.join([*CALLGRIND_COMMAND, *options, str(switch)])} "$@"\n'
    )
    wrapper.chmod(0o755)
    with start_cluster(capsule, 1, directory):
        run_workload([capsule], "switch", directory)
        time.sleep(REPORT_DELAY_S)
        status = run_capsule([capsule, "status"], directory)
        pid = next(node["pid"] for node in status["processes"] if node["name"] == "switch-1")
        # The launcher would kill it, which leaves no profile.
        os.kill(pid, signal.SIGTERM)
        while (command_line := Path(f"/proc/{pid}/cmdline")).exists() and command_line.read_text():
            time.sleep(0.1)
    # The packet thread is the busiest one.
    profiles = [parse_costs(path, switch) for path in directory.glob("profile.*-*")]
    executed_count = status["cells"][0]["switches"][0]["counters"]["executed"]
    return divide_costs(max(profiles, key=Counter.total), switch, executed_count)


def get_tenant_part(file: str) -> str:
    if "/loadgen/" in file:
        return "generator"
    return "services" if "/services/" in file else "library"


def measure_parts(binary_directory: Path, sides: list[str]) -> dict[str, Costs]:
    def measure_side(side: str) -> Costs:
        with tempfile.TemporaryDirectory() as directory:
            measure = measure_switch if side == "switch" else measure_tenants
            return measure(binary_directory, Path(directory))

    parts: dict[str, Costs] = {}
    with ThreadPoolExecutor() as executor:
        for side, costs in zip(sides, executor.map(measure_side, sides), strict=True):
            for file, cost in costs.items():
                parts.setdefault(side if side == "switch" else get_tenant_part(file), {})[file] = (
                    cost
                )
    return parts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="of a release build, such as build/bin")
    parser.add_argument("--only", choices=["switch", "tenants"])
    parser.add_argument("--files", action="store_true", help="also list the source files")
    parser.add_argument("--check", action="store_true", help="fail above the limits of budget.toml")
    arguments = parser.parse_args()
    sides = [arguments.only] if arguments.only else ["switch", "tenants"]
    budgets = tomllib.loads((DIRECTORY / "budget.toml").read_text())
    is_over_budget = False
    for part, costs in sorted(measure_parts(arguments.binary_directory.resolve(), sides).items()):
        total = sum(costs.values())
        is_over_budget |= total > budgets[part]
        print(f"{total:7.0f}  {part} (budget: {budgets[part]})")
        for file, cost in sorted(costs.items(), key=lambda item: -item[1]):
            if arguments.files and cost >= 3:
                print(f"{cost:11.0f}  {file}")
    return int(arguments.check and is_over_budget)


if __name__ == "__main__":
    sys.exit(main())
