"""Plain UDP servers and clients for `capsule balancer serve`."""

import contextlib
import itertools
import os
import select
import socket
import time

from harness.fleet import start_fleet
from harness.processes import run_in_background

PROXY_PORT = 7000
PROXY_ADDRESS = f"127.0.0.1:{PROXY_PORT}"

# Fixed ports, below the ephemeral range, give the same flow hashes in every run.
_client_ports = itertools.count(20000)


class UdpServer:
    """Answers each non-empty datagram with `name`, a space and the datagram."""

    def __init__(self, name, port, host=None):
        self.name = name
        self.port = port
        self.host = host
        self.ip = host.ip if host else "127.0.0.1"
        self.address = f"{self.ip}:{port}"
        self.peers = set()
        self.start()

    def start(self):
        host = self.host
        self.socket = host.create_socket() if host else socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind((self.ip, self.port))
        self._is_running = True
        self._loop = run_in_background(self._serve_requests)

    def stop(self):
        self._is_running = False
        self._loop.result()
        self.socket.close()

    def send_reply(self, payload, peer):
        with contextlib.suppress(OSError):
            self.socket.sendto(self.name.encode() + b" " + payload, peer)

    def _serve_requests(self):
        self.socket.settimeout(0.05)
        while self._is_running:
            with contextlib.suppress(TimeoutError):
                payload, peer = self.socket.recvfrom(65536)
                if payload:
                    self.peers.add(peer)
                    self.send_reply(payload, peer)


class Balancer:
    """The balancer "game" of a tenant that may use loopback and the network of `create_lan`."""

    def __init__(self, fleet):
        self.fleet = fleet
        networks = ["--network", "10.50.0.0/24", "--network", "127.0.0.0/8"]
        self.profile = fleet.create_tenant("games", *networks)

    def change_server(self, command, *servers):
        addresses = [server.address for server in servers]
        self.fleet.run_cli("balancer", command, "game", *addresses, profile=self.profile)

    def list_states(self):
        output = self.fleet.run_cli("balancer", "show", "game", profile=self.profile)
        return [server["state"] for server in output["servers"]]

    def start_proxy(self, *options, ip="127.0.0.1", port=PROXY_PORT, stderr=None):
        command = ["balancer", "serve", "game", "--listen", f"{ip}:{port}", *options]
        return self.fleet.start_cli(*command, profile=self.profile, stderr=stderr)


def create_balancer(servers):
    """Starts a fleet, and creates a Balancer with `servers`."""
    balancer = Balancer(start_fleet(2, allocator_count=1))
    balancer.change_server("create", *servers)
    return balancer


def create_clients(client_count, ip="127.0.0.1"):
    clients = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(client_count)]
    for client in clients:
        client.bind((ip, next(_client_ports)))
        client.setblocking(False)
    return clients


def query_servers(clients, address=("127.0.0.1", PROXY_PORT), timeout_s=2):
    """Sends one request on each flow. Returns the name of each answering server, or None."""
    request = os.urandom(8).hex().encode()
    indexes = {client.fileno(): index for index, client in enumerate(clients)}
    poller = select.poll()
    for client in clients:
        client.sendto(request, address)
        poller.register(client, select.POLLIN)
    names = [None] * len(clients)
    deadline = time.monotonic() + timeout_s
    while None in names and time.monotonic() < deadline:
        for descriptor, _ in poller.poll(20):
            name, _, payload = clients[indexes[descriptor]].recv(65536).partition(b" ")
            if payload == request:
                names[indexes[descriptor]] = name.decode()
    return names
