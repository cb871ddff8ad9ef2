#!/usr/bin/env python3
"""Prepares and evaluates a run of site.toml on many hosts. See docs/benchmark.md."""

import argparse
import json
import socket
import statistics
import time
from operator import itemgetter
from pathlib import Path
from typing import Any

SWITCHES_PER_RACK = 4
SWITCHES_PER_CELL = 64
FIRST_SWITCH_PORT = 7410
# No node uses it, so the peer's kernel answers with a reset, and no process is scheduled.
CLOSED_PORT = 7409
PROBES_PER_SECOND = 5


def print_fleet_file(arguments: argparse.Namespace) -> None:
    rack_count = arguments.switch_count // SWITCHES_PER_RACK
    cell_count = max(1, arguments.switch_count // SWITCHES_PER_CELL)
    print(f'default_allowed_networks = ["{arguments.network}"]')
    for index, host in enumerate(arguments.allocator_hosts):
        print(f'[[allocators]]\nid = {index + 1}\nhost = "{socket.gethostbyname(host)}"')
    addresses = [socket.gethostbyname(host) for host in arguments.switch_hosts]
    racks_per_host = -(-rack_count // len(addresses))
    for rack in range(rack_count):
        host_index, position = divmod(rack, racks_per_host)
        print(
            f'[[switches]]\nid = {rack * SWITCHES_PER_RACK + 1}\nhost = "{addresses[host_index]}"\n'
            f"port = {FIRST_SWITCH_PORT + 2 * SWITCHES_PER_RACK * position}\n"
            f"count = {SWITCHES_PER_RACK}\nrack = {rack}\ncell = {rack % cell_count}"
        )


def measure_round_trip_ms(address: str) -> float:
    """Returns 1,000 if the probe or its answer is lost."""
    with socket.socket() as probe:
        probe.settimeout(1)
        start_time = time.monotonic()
        probe.connect_ex((address, CLOSED_PORT))
        return round(1000 * (time.monotonic() - start_time), 2)


def read_cpu_ticks() -> list[int]:
    """Returns the ticks of user, nice, system, idle, iowait, irq, softirq and steal."""
    return [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]


def count_tcp_sockets() -> int:
    fields = Path("/proc/net/sockstat").read_text().split()
    return int(fields[fields.index("TCP:") + 2])


def record_host(arguments: argparse.Namespace) -> None:
    addresses = {peer: socket.gethostbyname(peer) for peer in arguments.peers}
    ticks = read_cpu_ticks()
    while True:
        round_trips: dict[str, list[float]] = {peer: [] for peer in addresses}
        for _ in range(PROBES_PER_SECOND):
            time.sleep(1 / PROBES_PER_SECOND)
            for peer, address in addresses.items():
                round_trips[peer].append(measure_round_trip_ms(address))
        previous_ticks, ticks = ticks, read_cpu_ticks()
        changes = [new - old for new, old in zip(ticks, previous_ticks, strict=True)]
        sample = {
            "unix_s": round(time.time(), 1),
            "busy_ratio": round(1 - (changes[3] + changes[4] + changes[7]) / sum(changes), 3),
            "steal_ratio": round(changes[7] / sum(changes), 3),
            "tcp_socket_count": count_tcp_sockets(),
            "round_trips_ms": round_trips,
        }
        print(json.dumps(sample), flush=True)


def format_spread(values: list[float]) -> str:
    return f"{min(values):g}, {statistics.median(values):g}, {max(values):g}"


def print_totals(title: str, reports: list[dict[str, Any]]) -> None:
    print(title)
    for key in ("verified_per_s", "changes_per_s", "wrong_answer_count"):
        print(f"  {key}: {sum(report[key] for report in reports):.0f}")
    for outcome in ("completed", "refused", "failed"):
        count = sum(kind[outcome] for report in reports for kind in report["changes"].values())
        print(f"  changes {outcome}: {count}")
    for key in ("resize_p50_ms", "resize_p99_ms", "resize_max_ms", "rtt_p99_us", "loss_ratio"):
        print(
            f"  {key} (lowest, median, highest shard): {format_spread([r[key] for r in reports])}"
        )


def print_hosts(
    records: list[list[dict[str, Any]]], start_unix_s: float, end_unix_s: float
) -> None:
    hosts = [
        [s for s in samples if start_unix_s < s["unix_s"] <= end_unix_s] for samples in records
    ]
    hosts = [samples for samples in hosts if samples]
    if not hosts:
        return
    for key in ("busy_ratio", "steal_ratio"):
        means = [round(statistics.mean(s[key] for s in samples), 3) for samples in hosts]
        print(f"  {key} (lowest, median, highest host): {format_spread(means)}")
    probes = [s["round_trips_ms"].values() for samples in hosts for s in samples]
    times_ms = [time_ms for peers in probes for peer in peers for time_ms in peer]
    if len(times_ms) > 1:
        percentiles = statistics.quantiles(times_ms, n=100, method="inclusive")
        print(f"  bare round trip: p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")


def print_times(key: str, reports: list[dict[str, Any]]) -> None:
    """Merges the shards' groups of events that are less than half a second apart."""
    merged: list[dict[str, Any]] = []
    for group in sorted((g for r in reports for g in r[key]), key=itemgetter("first_s")):
        if merged and group["first_s"] <= merged[-1]["last_s"] + 0.5:
            merged[-1]["last_s"] = max(merged[-1]["last_s"], group["last_s"])
            merged[-1]["count"] += group["count"]
        else:
            merged.append(dict(group))
    for group in merged:
        print(f"{key}: {group['count']} from {group['first_s']} s to {group['last_s']} s")


def summarize_reports(arguments: argparse.Namespace) -> None:
    reports = [json.loads(path.read_text()) for path in arguments.reports]
    records = [list(map(json.loads, path.read_text().splitlines())) for path in arguments.records]
    print(f"{sum(report['passed'] for report in reports)} of {len(reports)} shards passed")
    loss_keys = ("loss_notice", "unnotified", "lost_without_handle", "unrecovered")
    for key in ("tenant", "violation", *loss_keys):
        print(f"{key}_count: {sum(report[f'{key}_count'] for report in reports)}")
    for key in ("utilization", "end_utilization", "cpu_steal_ratio"):
        print(f"{key}: {format_spread([report[key] for report in reports])}")
    print_times("loss_notice_groups", reports)
    print_times("recovery_groups", reports)
    print_totals("Whole run", reports)
    start_unix_s = min(report["start_unix_s"] for report in reports)
    for phases in zip(*(report["phases"] for report in reports), strict=True):
        start_s = phases[0]["at_s"]
        end_s = start_s + phases[0]["duration_s"]
        print_totals(f"From {start_s} s to {end_s} s", list(phases))
        print_hosts(records, start_unix_s + start_s, start_unix_s + end_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    fleet = commands.add_parser(
        "fleet-file", help="print a fleet file with whole racks on each host"
    )
    fleet.add_argument("--switch-count", type=int, default=2048)
    fleet.add_argument("--network", required=True, help="of the load hosts, as IPv4/LENGTH")
    fleet.add_argument("--allocator-hosts", nargs="+", required=True)
    fleet.add_argument("--switch-hosts", nargs="+", required=True)
    fleet.set_defaults(run=print_fleet_file)
    record = commands.add_parser(
        "record", help="print this host's load and round trips each second"
    )
    record.add_argument("peers", nargs="*", help="hosts of the fleet")
    record.set_defaults(run=record_host)
    summary = commands.add_parser("summarize", help="merge the shards' JSON reports")
    summary.add_argument("reports", nargs="+", type=Path)
    summary.add_argument("--records", nargs="+", type=Path, default=[], help="outputs of record")
    summary.set_defaults(run=summarize_reports)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
