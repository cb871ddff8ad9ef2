"""`capsule balancer` between plain UDP sockets."""

import contextlib
import json
import select
import socket
import uuid

import pytest
from cli_runner import wait_until

TIMEOUT_S = 10
# The socket module of Python 3.11 lacks it.
IP_PKTINFO = 8


def format_address(udp_socket):
    return "{}:{}".format(*udp_socket.getsockname())


class Balancer(contextlib.ExitStack):
    """A balancer with two servers, whose sockets the test reads itself."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster
        self.name = uuid.uuid4().hex
        self.servers = [self.open_socket(), self.open_socket()]
        self.clients = [self.open_socket() for _ in range(200)]
        first, second = map(format_address, self.servers)
        cluster.run(f"balancer create {self.name} {first} {second}=3")

    def open_socket(self, address=("127.0.0.1", 0)):
        udp_socket = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        udp_socket.bind(address)
        udp_socket.settimeout(TIMEOUT_S)
        return udp_socket

    def start_proxy(self, options="--health-interval 0", ip="127.0.0.1"):
        command = f"balancer serve {self.name} --json --listen {ip}:0 {options}"
        self.process = self.enter_context(self.cluster.start(command))
        port = json.loads(self.process.stdout.readline())["address"].split(":")[1]
        self.address = ("127.0.0.1", int(port))
        self.wait_for_log("servers:")

    def wait_for_log(self, text):
        assert any(text in line for line in self.process.stderr)

    def change_server(self, command, index):
        self.cluster.run(f"balancer {command} {self.name} {format_address(self.servers[index])}")
        self.wait_for_log("servers:")

    def find_server(self, client, answering_indexes=()):
        """Returns the index of the server that receives a datagram of `client`, or None."""
        client.sendto(b"data", self.address)
        servers = [server for server in self.servers if server.fileno() >= 0]
        while readable := select.select(servers, [], [], TIMEOUT_S)[0]:
            payload, source = readable[0].recvfrom(100)
            index = self.servers.index(readable[0])
            if payload == b"data":
                return index
            if index in answering_indexes:
                readable[0].sendto(b"healthy", source)

    def find_servers(self, clients=None):
        return [self.find_server(client) for client in clients or self.clients]

    def find_servers_of_new_flows(self):
        return set(self.find_servers([self.open_socket() for _ in range(100)]))


@pytest.fixture
def balancer(cluster):
    with Balancer(cluster) as created:
        yield created


def test_flows_keep_their_server_through_pool_changes_a_restart_and_a_crash(own_cluster):
    with Balancer(own_cluster) as balancer:
        balancer.start_proxy()
        before = balancer.find_servers()
        # Five standard deviations.
        assert abs(before.count(0) - 50) <= 31

        balancer.servers.append(balancer.open_socket())
        balancer.change_server("add", 2)
        balancer.change_server("drain", 0)
        pool, *flow_tables = own_cluster.run_json(f"alloc show {balancer.name}")["tables"]
        row_counts = [pool["row_count"], *(table["row_count"] + 9000 for table in flow_tables)]
        own_cluster.run(f"alloc resize {balancer.name} --rows {','.join(map(str, row_counts))}")
        own_cluster.run(f"alloc move {balancer.name}")
        assert balancer.find_servers() == before
        assert balancer.find_servers_of_new_flows() == {1, 2}

        balancer.process.terminate()
        assert balancer.process.wait() == 0
        balancer.start_proxy()
        assert balancer.find_servers() == before

        balancer.change_server("remove", 0)
        after = balancer.find_servers()
        assert set(zip(before, after, strict=True)) <= {(0, 1), (0, 2), (1, 1)}

        switch_id = own_cluster.run_json(f"alloc show {balancer.name}")["switch_id"]
        own_cluster.run(f"fault kill switch:{switch_id}")
        assert balancer.find_servers_of_new_flows() == {1, 2}
        balancer.wait_for_log("lost")
        assert balancer.find_servers() == after
        assert balancer.find_servers_of_new_flows() == {1, 2}
        servers = own_cluster.run_json(f"balancer show {balancer.name}")["servers"]
        assert [(server["index"], server["weight"]) for server in servers] == [(1, 3), (2, 1)]


def test_servers_send_any_datagrams_from_the_address_that_the_client_used(balancer):
    balancer.start_proxy(ip="0.0.0.0")
    client = balancer.clients[0]
    client.connect(("127.0.0.2", balancer.address[1]))
    client.send(b"q" * 1200)
    server = select.select(balancer.servers, [], [], TIMEOUT_S)[0][0]
    payload, source = server.recvfrom(2000)
    assert payload == b"q" * 1200
    balancer.clients[1].sendto(b"not from the server", source)
    for size in (0, 1200, 65507):
        server.sendto(b"r" * size, source)
        assert client.recv(65536) == b"r" * size


def test_a_closed_server_gets_no_flows_until_it_returns(balancer):
    balancer.start_proxy("--health-interval 0.05")
    assert set(balancer.find_servers()) == {0, 1}
    address = balancer.servers[1].getsockname()
    balancer.servers[1].close()
    balancer.wait_for_log("is down")
    # Keeps the port, and like a closed one refuses the proxy's datagrams.
    balancer.servers[1] = balancer.open_socket(address)
    balancer.servers[1].connect(address)
    assert set(balancer.find_servers()) == {0}
    balancer.servers[1].close()
    balancer.servers[1] = balancer.open_socket(address)
    balancer.wait_for_log("is up")
    assert set(balancer.find_servers()) == {0}
    # The switch gets the pool just after the allocator.
    wait_until(lambda: balancer.find_servers_of_new_flows() == {0, 1})


def test_a_server_that_ignores_the_health_request_loses_its_flows(balancer):
    balancer.start_proxy()
    client = balancer.clients[balancer.find_servers().index(1)]
    balancer.start_proxy(r"--health-interval 0.05 --health-request ping\x00")
    assert balancer.servers[1].recv(100) == b"ping\0"
    wait_until(lambda: balancer.find_server(client, answering_indexes=[0]) == 0)


def test_100000_flows_are_open_at_once_on_900_ports(balancer):
    balancer.start_proxy("--health-interval 0 --max-ports 900 --idle-timeout 600")
    client = balancer.open_socket(("0.0.0.0", 0))
    client.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
    batches = []
    for first_ip in range(0x7F010000, 0x7F010000 + 100_000, 100):
        for ip in (number.to_bytes(4) for number in range(first_ip, first_ip + 100)):
            source = (socket.IPPROTO_IP, IP_PKTINFO, bytes(4) + ip + bytes(4))
            client.sendmsg([ip], [source], 0, balancer.address)
        batches.append([])
        for _ in range(100):
            server = select.select(balancer.servers, [], [], TIMEOUT_S)[0][0]
            batches[-1].append((server, *server.recvfrom(4)))
    for batch in batches:
        for server, ip, source in batch:
            server.sendto(ip, source)
        for _ in batch:
            ip, [(_, _, packet_info)], _, _ = client.recvmsg(4, 100)
            assert packet_info[8:] == ip


def test_new_flows_are_served_when_source_addresses_run_out(balancer):
    balancer.start_proxy("--health-interval 0 --max-ports 8 --source 127.0.0.1")
    assert set(balancer.find_servers()) == {0, 1}
    balancer.wait_for_log("evicted")


def test_pool_changes_finish_under_a_low_packet_rate(cluster):
    cluster.run("tenant create slow --max-rate 5000")
    cluster.run("balancer create paced --tenant slow --words 8192 127.0.0.1:7001 127.0.0.1:7002")
    cluster.run("balancer remove paced 127.0.0.1:7001")
    slots = json.loads(cluster.run("alloc snapshot paced")[0])["arrays"][0][:1024]
    assert len(set(slots)) == 1 and slots[0] != 0


def test_bad_input_changes_nothing(balancer, cluster):
    name, first, second = balancer.name, *map(format_address, balancer.servers)
    before = cluster.run_json(f"balancer drain {name} {first}")
    for arguments, message in {
        f"create {name} {first}": "exists",
        f"create other {first} {first}": "twice",
        f"add {name} {first}=0": "weight is 0",
        f"add {name} 127.0.0.1:0": "nonzero port",
        f"drain {name} 127.0.0.1:1": "not a backend",
        f"remove {name} {second}": "positive weight",
        f"serve {name} --listen {first}": "cannot bind",
        f"serve {name} --listen 127.0.0.1:0 --idle-timeout 0": "idle timeout",
    }.items():
        assert message in cluster.run_failing(f"balancer {arguments}")
    assert cluster.run_json(f"balancer show {name}") == before
