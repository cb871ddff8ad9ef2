"""The processes of one system under test, and their measurement."""

import argparse
import json
import os
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

Result = dict[str, Any]


class Testbed:
    """The processes of one system under test."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.capsule = arguments.capsule
        self.peer_load = arguments.peer_load
        self.server_core, self.client_core, self.spare_core = arguments.cores
        self.directory = directory
        self.log = (directory / "log").open("w")
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("CAPSULE_")}
        self.processes: list[subprocess.Popen[str]] = []
        self.pids: dict[str, list[int]] = defaultdict(list)
        self.client_options: dict[str, object] = {}

    def start(self, core: int, role: str, *command: object, announces: bool = False) -> str:
        process = subprocess.Popen(
            ["taskset", "-c", str(core), *map(str, command)],
            stdout=subprocess.PIPE if announces else self.log,
            stderr=self.log,
            env=self.environment,
            cwd=self.directory,
            text=True,
        )
        self.processes.append(process)
        self.pids[role].append(process.pid)
        line = process.stdout.readline().strip() if process.stdout else ""
        if announces and not line:
            raise RuntimeError(f"{command} did not start")
        return line

    def call(self, *command: object) -> str:
        return subprocess.check_output(
            list(map(str, command)), stderr=self.log, env=self.environment, text=True, timeout=120
        )

    def measure(self, **options: object) -> Result:
        options |= self.client_options
        options |= {f"{role}_pids": ",".join(map(str, ids)) for role, ids in self.pids.items()}
        load_arguments = [f"{name}={value}" for name, value in options.items()]
        cores = [self.server_core, self.client_core]
        steal_before, total_before = read_ticks(cores)
        output = self.call(
            "taskset", "-c", self.client_core, self.peer_load, "client", *load_arguments
        )
        steal, total = read_ticks(cores)
        result: Result = json.loads(output)
        return result | {"steal": round((steal - steal_before) / (total - total_before), 4)}

    def measure_without_steal(self, attempts: int, /, **options: object) -> Result:
        """Repeats a run from which the hypervisor took over 2%. Errors of any attempt count."""
        results = [self.measure(**options)]
        while len(results) < attempts and results[-1]["steal"] > 0.02:
            results.append(self.measure(**options))
        errors = {name: sum(each[name] for each in results) for name in ("wrong", "unanswered")}
        return (
            min(results, key=lambda each: float(each["steal"]))
            | errors
            | {"attempts": len(results)}
        )

    def stop(self) -> None:
        for process in reversed(self.processes):
            process.terminate()
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        self.log.close()


def read_ticks(cores: list[int]) -> tuple[int, int]:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, row[1:9])) for row in rows if row[0] in [f"cpu{c}" for c in cores]]
    return sum(row[7] for row in ticks), sum(sum(row) for row in ticks)


def list_descendants(pid: int) -> list[int]:
    rows = subprocess.check_output(["ps", "-e", "-o", "pid=,ppid="], text=True).splitlines()
    children = defaultdict(list)
    for child, parent in map(str.split, rows):
        children[int(parent)].append(int(child))
    found = list(children[pid])
    for descendant in found:
        found.extend(children[descendant])
    return found


def wait_until(condition: Callable[[], object], description: str) -> None:
    for _ in range(600):
        if condition():
            return
        time.sleep(0.05)
    raise RuntimeError(f"timed out waiting for {description}")


def wait_for_port(port: int, protocol: str = "tcp") -> None:
    entry = f":{port:04X} 00000000:0000 "
    wait_until(lambda: entry in Path("/proc/net", protocol).read_text(), f"port {port}")
