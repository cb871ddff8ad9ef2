"""Tenants on hosts of their own, whose lanes pass through a host agent."""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness.fleet import Fleet
from harness.network import Host, create_lan
from harness.processes import BINARY_DIRECTORY, run_shell

LAN_NETWORK = "10.50.0.0/24"
DATA_PORT = 7410


def start_fleet_on_lan(switch_count=1, settings=""):
    """Starts a fleet with one allocator, which each Host can reach."""
    create_lan()
    fleet = Fleet(switch_count, allocator_count=1)
    fleet.settings = settings
    for number, node in enumerate([*fleet.allocators, *fleet.switches], 100):
        fleet.ips[node] = f"10.50.0.{number}"
        run_shell(f"ip address add {fleet.ips[node]}/24 dev lan0")
    fleet.start_all()
    return fleet


def has_lane(process):
    return "capsule-lane" in Path(f"/proc/{process.pid}/maps").read_text()


def send_request(process, value=None):
    """Writes one line of JSON to `process`, and returns the one that it answers with."""
    print(json.dumps(value), file=process.stdin, flush=True)
    return json.loads(process.stdout.readline())


class TenantHost(Host):
    """A Host with a socket directory of its own."""

    def __init__(self, host_number, has_agent=True):
        super().__init__(host_number)
        self.socket_directory = Path(f"sockets{host_number}").absolute()
        self.environment = os.environ | {"CAPSULE_SOCKET_DIRECTORY": str(self.socket_directory)}
        self.agent = self.start_agent() if has_agent else None

    def start_agent(self, *command_prefix):
        command = [*command_prefix, BINARY_DIRECTORY / "capsule-agent", "--threads", 1]
        agent = self.start_process(*command, env=self.environment, stderr=subprocess.STDOUT)
        assert "listening" in agent.stdout.readline()
        return agent

    def start_python(self, source, *arguments):
        """Returns once the process has printed a line."""
        command = [sys.executable, "-u", "-c", source, *arguments]
        process = self.start_process(*command, env=self.environment)
        assert process.stdout.readline(), "the process has ended"
        return process
