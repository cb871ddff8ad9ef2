#!/usr/bin/env python3
"""Measures Capsule against memcached, Redis, Valkey and nginx. Run it from the project's root.

It uses the first three cores that it may run on, and a network namespace of its own. README.md
describes the jobs.
"""

import argparse
import json
import os
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from systems import JOBS, PROGRAMS, read_front_end_counts
from testbed import Result, Testbed

MODES: dict[str, dict[str, object]] = {
    "single": {},
    "connections": {"connections": 64},
    "pipelines": {"connections": 4, "depth": 32},
    "threads": {"threads": 64},
    "paced": {"connections": 64, "rate": 20_000},
}


def measure_system(arguments: argparse.Namespace, job: str, system: str, run: int) -> list[Result]:
    options, systems = JOBS[job]
    results: list[Result] = []
    with tempfile.TemporaryDirectory(prefix="peer-") as directory:
        testbed = Testbed(arguments, Path(directory))
        try:
            systems[system](testbed)
            if options["job"] == "cache":
                testbed.measure(job="cache", reset=1, seconds=1.5, seed=0, **MODES["pipelines"])
            for index, mode in enumerate(MODES):
                if mode not in arguments.modes or (job == "multiget" and mode != "pipelines"):
                    continue
                is_front_end = system.startswith("capsule memcached")
                before = read_front_end_counts() if is_front_end else (0, 0)
                load = (
                    options | MODES[mode] | {"seconds": arguments.seconds, "seed": 10 * run + index}
                )
                result = testbed.measure_without_steal(arguments.attempts, **load)
                hits = result.pop("switch_hits")
                misses = result["verified"] - result["writes"] - hits
                if is_front_end:
                    hits, misses = (
                        a - b for a, b in zip(read_front_end_counts(), before, strict=True)
                    )
                result["hit_ratio"] = round(hits / max(hits + misses, 1), 3)
                results.append({"job": job, "mode": mode, "system": system, "run": run} | result)
                print(json.dumps(results[-1]), file=sys.stderr)
        except (RuntimeError, subprocess.SubprocessError):
            print(Path(directory, "log").read_text(), file=sys.stderr)
            raise
        finally:
            testbed.stop()
    return results


def print_tables(results: list[Result]) -> None:
    def format_row(runs: list[Result]) -> str:
        def get_median(value: Callable[[Result], Any]) -> float:
            return float(statistics.median(map(value, runs)))

        efficiencies = sorted(run["per_s"] / run["server_cores"] / 1000 for run in runs)
        tails = sorted(run["p99_us"] for run in runs)
        hit_ratio = get_median(lambda run: run["hit_ratio"])
        cells = [
            runs[0]["mode"],
            runs[0]["system"],
            f"{get_median(lambda run: run['per_s']) / 1000:,.0f}",
            f"{statistics.median(efficiencies):,.0f}"
            f" ({efficiencies[0]:,.0f}-{efficiencies[-1]:,.0f})",
            f"{get_median(lambda run: 1e6 * run['client_cores'] / max(run['per_s'], 1)):.2f}",
            f"{get_median(lambda run: run['p50_us']):,.1f}",
            f"{statistics.median(tails):,.0f} ({tails[0]:,.0f}-{tails[-1]:,.0f})",
            f"{hit_ratio:.0%}" if hit_ratio else "",
        ]
        return f"| {' | '.join(cells)} |"

    groups = defaultdict(list)
    for result in results:
        groups[result["job"], result["mode"], result["system"]].append(result)
    for job, (_, systems) in JOBS.items():
        keys = [(job, mode, system) for mode in MODES for system in systems]
        rows = [format_row(groups[key]) for key in keys if key in groups]
        if rows:
            print(f"### {job}\n")
            print(
                "| Mode | System | k/s | k for each server CPU s (range) | Client CPU, us each "
                "| p50, us | p99, us (range) | Switch hits |"
            )
            print("|---|---|---:|---:|---:|---:|---:|---:|", *rows, "", sep="\n")
    verified, wrong, unanswered = (
        sum(result[field] for result in results) for field in ("verified", "wrong", "unanswered")
    )
    steals = [result["steal"] for result in results]
    print(
        f"{len(results)} runs: {verified:,} answers verified, {wrong} wrong, {unanswered} missing. "
        f"Steal: median {statistics.median(steals):.1%}, highest {max(steals):.1%}."
    )


def enter_network_namespace() -> None:
    if "PEERS_IN_NAMESPACE" not in os.environ:
        user = [] if os.geteuid() == 0 else ["--map-current-user", "--keep-caps"]
        command = ["unshare", "--net", *user, sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"PEERS_IN_NAMESPACE": "1"})
    subprocess.check_call(["ip", "link", "set", "lo", "up"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--systems", default="", help="only those whose name contains this")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=1)
    parser.add_argument("--attempts", type=int, default=2, help="of a run with over 2%% steal")
    parser.add_argument("--rate", type=int, default=20_000, help="of the mode `paced`")
    parser.add_argument("--output", type=Path, help="append each run to this file, as JSON")
    parser.add_argument("--summarize", type=Path, help="only print the tables of such a file")
    arguments = parser.parse_args()
    if arguments.summarize:
        print_tables([json.loads(line) for line in arguments.summarize.read_text().splitlines()])
        return 0

    arguments.capsule = arguments.build.resolve() / "bin" / "capsule"
    arguments.peer_load = arguments.capsule.with_name("peer-load")
    arguments.cores = sorted(os.sched_getaffinity(0))[:3]
    if len(arguments.cores) < 3 or not arguments.capsule.exists():
        parser.error("this needs three cores, and the root of a built checkout as its directory")
    os.environ["PATH"] += ":/usr/sbin"
    enter_network_namespace()
    os.sched_setaffinity(0, arguments.cores[2:])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    MODES["paced"]["rate"] = arguments.rate
    missing = [name for name, program in PROGRAMS.items() if not shutil.which(program)]
    if missing:
        print(f"Not installed, so left out: {', '.join(missing)}. See README.md.\n")

    results = []
    for run in range(1, arguments.runs + 1):
        for job in arguments.jobs:
            systems = [name for name in JOBS[job][1] if arguments.systems in name]
            for system in systems if run % 2 else reversed(systems):
                if any(name in system for name in missing):
                    continue
                new_results = measure_system(arguments, job, system, run)
                results += new_results
                if arguments.output:
                    with arguments.output.open("a") as output:
                        output.writelines(json.dumps(each) + "\n" for each in new_results)
    print_tables(results)
    return int(any(result["wrong"] or result["unanswered"] for result in results))


if __name__ == "__main__":
    sys.exit(main())
