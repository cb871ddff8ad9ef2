"""Selects the transport of the test's own tenants, and of the programs that it starts."""

import os
import subprocess
from pathlib import Path

from harness.processes import BINARY_DIRECTORY, start_process

# A packet filter does not affect a lane within one host.
NETWORK_TRANSPORTS = ["udp", "agent"]
TRANSPORTS = [*NETWORK_TRANSPORTS, "auto"]


def use_transport(transport):
    """Call it before the fleet starts."""
    os.environ["CAPSULE_TRANSPORT"] = transport
    if transport != "agent":
        return
    socket_directory = Path("sockets").resolve()
    socket_directory.mkdir()
    os.environ["CAPSULE_SOCKET_DIRECTORY"] = str(socket_directory)
    options = ["--threads", 1, "--switch-network", "127.0.0.0/8"]
    agent = start_process(BINARY_DIRECTORY / "capsule-agent", *options, stderr=subprocess.STDOUT)
    assert "listening" in agent.stdout.readline()
