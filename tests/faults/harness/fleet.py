"""A fleet of real nodes that a test kills, pauses, cuts off and restarts."""

import http.client
import itertools
import json
import re
import signal
import subprocess
import tempfile
from pathlib import Path

import capsule
from harness.control_api import ControlApi
from harness.network import add_filter_rules, add_nft_rules, clear_filter_rules
from harness.processes import BINARY_DIRECTORY, signal_processes, start_process, wait_until
from harness.store import is_ready, wait_for_etcd_leader

STAGE_COUNT = 20
STAGE_WORDS = 65536
SWITCH_WORDS = STAGE_COUNT * STAGE_WORDS
API_PORT = 7400
HTTP_PORT = 7402
FIRST_ALLOCATOR_GROUP_ID = 7000
# Adds 1 to row 0 of the first array, and returns the sum.
INCREMENT = capsule.Program(".array counts\n.result total\nadd_fetch total, counts[0], 1")


class Fleet:
    """Allocators are named "a1", "a2", ... and switches "s1", "s2", ...

    Consecutive switches share a cell. Each has its own rack, from 0, unless `rack_count` is given.
    To change the fleet file, edit the attributes below and call `write_fleet_file`.
    """

    def __init__(self, switch_count=4, cell_count=1, rack_count=None, allocator_count=3):
        self.directory = Path(tempfile.mkdtemp(prefix="fleet", dir=Path.cwd()))
        self.fleet_path = self.directory / "fleet.toml"
        self.profile = str(self.directory / "profile.toml")
        self.binary_directory = BINARY_DIRECTORY
        self.allocators = [f"a{index + 1}" for index in range(allocator_count)]
        self.switches = {
            f"s{index + 1}": {
                "rack": index * (rack_count or switch_count) // switch_count,
                "cell": index * cell_count // switch_count,
            }
            for index in range(switch_count)
        }
        # TOML text that precedes the nodes.
        self.settings = ""
        self.ip_prefix = "127.77"
        # By node: another IP than the default, and a Host to run on.
        self.ips = {}
        self.hosts = {}
        self.processes = {}
        self._log_offsets = {}
        self._profile_numbers = itertools.count()

    def get_ip(self, node):
        if node in self.hosts:
            return self.hosts[node].ip
        return self.ips.get(node, f"{self.ip_prefix}.{1 if node[0] == 'a' else 2}.{node[1:]}")

    def write_fleet_file(self):
        """Also creates the secrets and the operator's profile, if they are missing."""
        lines = ["version = 1", self.settings]
        for node in [*self.allocators, *self.switches]:
            lines.append("[[switches]]" if node in self.switches else "[[allocators]]")
            fields = {"id": int(node[1:]), "host": self.get_ip(node)} | self.switches.get(node, {})
            lines += [f"{key} = {json.dumps(value)}" for key, value in fields.items()]
        self.fleet_path.write_text("\n".join(lines) + "\n")
        result = self.run_program("capsule", "fleet", "init", self.fleet_path)
        assert result.returncode == 0, result.stderr

    def start_all(self):
        self.write_fleet_file()
        # Of an even number of switches, one is no voter. Tests expect that to be the last, but a
        # switch that has joined early stays a voter.
        switches = list(self.switches)
        late_switches = switches[-1:] if len(switches) % 2 == 0 else []
        self.start(*self.allocators, *switches[: len(switches) - len(late_switches)])
        if late_switches:
            wait_until(lambda: self._count_up_switches() == len(switches) - 1, timeout_s=60)
            self.start(*late_switches)
        self.wait_until_ready()

    def _count_up_switches(self):
        cells = self.list_cells() or []
        return sum(switch["state"] == "up" for cell in cells for switch in cell["switches"])

    def start(self, *nodes, arguments=()):
        """Does not wait. An allocator's data directory is `directory / node`."""
        for node in nodes:
            assert node not in self.processes, f"{node} is already running"
            command = [self.binary_directory / "capsule-switch"]
            group_id = None
            if node[0] == "a":
                command = [self.binary_directory / "capsule-allocator"]
                command += ["--data-directory", self.directory / node]
                group_id = FIRST_ALLOCATOR_GROUP_ID + int(self.get_ip(node).split(".")[-1])
                # etcd connects from 127.0.0.1. With its allocator's IP, a partition includes it.
                rule = f"meta skgid {group_id} ip saddr 127.0.0.1 ip protocol tcp"
                rule += f" snat to {self.get_ip(node)}"
                add_nft_rules("sources", "type nat hook postrouting priority 100", [rule])
            command += ["--fleet", self.fleet_path, "--id", node[1:], *arguments]
            start = self.hosts[node].start_process if node in self.hosts else start_process
            with open(self.directory / f"{node}.log", "a") as log:
                self._log_offsets[node] = log.tell()
                self.processes[node] = start(
                    *command, stdout=log, stderr=log, cwd=self.directory, group=group_id
                )

    def kill(self, *nodes):
        """Sends SIGKILL, to an allocator's etcd too. Nobody reports a switch's exit."""
        self._signal_nodes(nodes, signal.SIGKILL)
        for node in nodes:
            self.processes.pop(node).wait()

    def terminate(self, *nodes):
        for node in nodes:
            self.processes[node].terminate()
        for node in nodes:
            self.processes.pop(node).wait(60)

    def pause(self, *nodes):
        self._signal_nodes(nodes, signal.SIGSTOP)

    def resume(self, *nodes):
        self._signal_nodes(nodes, signal.SIGCONT)

    def _signal_nodes(self, nodes, signal_number):
        signal_processes([self.processes[node] for node in nodes], signal_number)

    def partition(self, nodes, others=None, is_one_way=False):
        """Drops packets between `nodes` and `others` (default: the rest). Clients reach both."""
        others = others or [n for n in [*self.allocators, *self.switches] if n not in nodes]
        first, second = ("{" + ",".join(map(self.get_ip, side)) + "}" for side in (nodes, others))
        directions = [(first, second)] if is_one_way else [(first, second), (second, first)]
        add_filter_rules(*(f"ip saddr {source} ip daddr {to} drop" for source, to in directions))

    def heal_partitions(self):
        clear_filter_rules()

    def run_program(self, name, *arguments):
        """Returns the CompletedProcess of a program in `binary_directory`."""
        command = [self.binary_directory / name, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, cwd=self.directory)

    def try_cli(self, *arguments, profile=None, timeout_s=20):
        """Returns the JSON output of `capsule`, which has the key "error" after a failure."""
        options = ["--json", "--profile", profile or self.profile, "--timeout", timeout_s]
        result = self.run_program("capsule", *options, *arguments)
        assert result.stdout, (
            f"capsule {arguments} exited with {result.returncode}: {result.stderr}"
        )
        return json.loads(result.stdout.splitlines()[0])

    def run_cli(self, *arguments, **options):
        """Returns the JSON output of `capsule`. An error fails the test."""
        output = self.try_cli(*arguments, **options)
        assert "error" not in output, f"capsule {arguments} failed: {output}"
        return output

    def start_cli(self, *arguments, profile=None, **options):
        """Starts a long-running command, and waits for its first line of output."""
        command = [self.binary_directory / "capsule", "--profile", profile or self.profile]
        process = start_process(*command, *arguments, **options)
        assert process.stdout.readline(), f"capsule {arguments} did not start"
        return process

    def make_profile_path(self):
        return str(self.directory / f"profile{next(self._profile_numbers)}.toml")

    def create_tenant(self, name, *options):
        """Returns the path of the tenant's profile."""
        profile = self.make_profile_path()
        self.run_cli("tenant", "create", name, "--output-profile", profile, *options)
        return profile

    def restrict_profile(self, replicas, profile=None):
        """Returns a copy of `profile` that names only `replicas`, which are nodes or addresses."""
        addresses = [r if ":" in r else f"{self.get_ip(r)}:{API_PORT}" for r in replicas]
        path = Path(self.make_profile_path())
        path.touch(0o600)
        text = Path(profile or self.profile).read_text()
        path.write_text(re.sub(r"(?m)^allocators = .*$", f"allocators = {addresses}", text))
        return str(path)

    def connect_client(self, profile=None, **options):
        return capsule.Client(profile or self.profile, **options)

    def connect_api(self, replica="a1", profile=None):
        return ControlApi(f"{self.get_ip(replica)}:{API_PORT}", profile or self.profile)

    def fetch_http(self, node, path):
        """Returns the status code and the body, or 0 and the error."""
        connection = http.client.HTTPConnection(self.get_ip(node), HTTP_PORT, timeout=10)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except OSError as error:
            return 0, str(error)

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text()

    def read_log_since_start(self, node):
        """Omits the lines of earlier processes of `node`, even before the last has written any."""
        return (self.directory / f"{node}.log").read_bytes()[self._log_offsets[node] :].decode()

    def list_cells(self):
        """Returns the cells of `capsule status`, or none if it fails."""
        return self.try_cli("status", "--events", timeout_s=2).get("cells", [])

    def wait_for_leader(self, cell=0):
        def list_leader_ids():
            return [
                c["leader_id"] for c in self.list_cells() if c["cell"] == cell and c["leader_id"]
            ]

        return f"a{wait_until(list_leader_ids)[0]}"

    def wait_until_ready(self, timeout_s=60):
        """Waits until every cell has a leader and switches, and every registered switch is up."""

        def is_cell_ready(cell):
            return cell["leader_id"] and {switch["state"] for switch in cell["switches"]} == {"up"}

        wait_until(
            lambda: (cells := self.list_cells()) and all(map(is_cell_ready, cells)), timeout_s
        )

    def wait_until_steady(self):
        """Waits for the steps of a start that can follow `wait_until_ready`, in any order."""
        wait_until(lambda: all("lease acquired" in self.read_log(node) for node in self.switches))
        if len(self.allocators) > 1:
            wait_until(lambda: all(is_ready(self, node) for node in self.allocators))
            # etcd elects any member, and the ledger's leader takes over within a second.
            wait_until(lambda: wait_for_etcd_leader(self) == self.wait_for_leader(), interval_s=0.2)


def start_fleet(switch_count=4, cell_count=1, **options):
    fleet = Fleet(switch_count, cell_count, **options)
    fleet.start_all()
    fleet.wait_until_steady()
    return fleet
