"""No peer uses up the time or the descriptors of a switch's gateway or of an agent."""

import collections
import contextlib
import ctypes
import ctypes.util
import os
import resource
import select
import socket
import struct
import time
from pathlib import Path

import pytest
from harness import LAN_IP, Host, add_filter_rules, check_promise, known_bug, poll_until, wait_until
from harness.tenant_hosts import (
    DATA_PORT,
    LAN_NETWORK,
    TenantHost,
    has_lane,
    send_request,
    start_fleet_on_lan,
)
from lanes.test_lane_identity import ACCEPT, CHALLENGE, OPEN, start_counter

import capsule

SODIUM = ctypes.CDLL(ctypes.util.find_library("sodium"))
RELEASE = 7
CLAIM_STATEMENT = 2
MAX_CORE_FRACTION = 0.25


def hash_message(function_name, size, key, message):
    result = ctypes.create_string_buffer(size)
    function = getattr(SODIUM, function_name)
    function(result, message, ctypes.c_ulonglong(len(message)), key)
    return result.raw


def pack_record(record_type, stream_id, body):
    return struct.pack("<BBHI", record_type, 0, len(body) // 8, stream_id) + body


def pack_address(ip, port):
    return struct.pack("<Q", int.from_bytes(socket.inet_aton(ip), "big") << 16 | port)


def count_descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def measure_core_fraction(pid, function):
    """Calls `function` for 3 s, and returns the share of a core that process `pid` has used."""

    def read_cpu_time_s():
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    start_time, cpu_time_s = time.monotonic(), read_cpu_time_s()
    while time.monotonic() < start_time + 3:
        function()
    return (read_cpu_time_s() - cpu_time_s) / (time.monotonic() - start_time)


class RawTenant:
    """Speaks the protocols of docs/lanes.md and docs/agent.md to the switch of a new fleet."""

    def __init__(self):
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        self.fleet = start_fleet_on_lan()
        self.switch_address = (self.fleet.get_ip("s1"), DATA_PORT)
        self.switch_pid = self.fleet.processes["s1"].pid
        profile = self.fleet.create_tenant("raw", "--network", LAN_NETWORK)
        allocation = self.fleet.connect_client(profile).create_allocation(
            [capsule.Table(row_count=16)]
        )
        record = self.fleet.connect_api(profile=profile).get_allocation(allocation.id)
        target = struct.pack("<QII", record.id, record.tenant_id, record.epoch) + record.token
        self.probe = b"CAPS" + struct.pack("<BBHBB14x", 2, 0, 56, 3, 128) + target
        self.udp_socket = socket.socket(type=socket.SOCK_DGRAM)
        self.udp_socket.settimeout(10)

    def fetch_offer(self):
        time.sleep(0.002)
        self.udp_socket.sendto(self.probe, self.switch_address)
        return self.udp_socket.recv(2048)

    def pack_request(self, offer, generation=1):
        key = hash_message("crypto_shorthash_siphashx24", 16, bytes(16), offer[:80])
        statement = struct.pack("<QQ", CLAIM_STATEMENT, generation)
        signature = hash_message("crypto_shorthash_siphash24", 8, key, statement)
        return pack_address(*self.switch_address) + offer[40:80] + statement[8:] + signature

    def connect_link(self, source_ip=LAN_IP):
        link = socket.create_connection(self.switch_address, 10, (source_ip, 0))
        assert len(link.recv(16, socket.MSG_WAITALL)) == 16, "no greeting"
        return link

    def open_lane(self, link, offer, generation=1):
        link.sendall(pack_record(OPEN, 1, self.pack_request(offer, generation)))
        assert link.recv(64)[:1] == bytes([ACCEPT])
        return link


def ask_agent(host, request, secret=bytes(16), namespace=None):
    connection = (namespace or host).create_socket(socket.SOCK_SEQPACKET, socket.AF_UNIX)
    connection.connect(str(host.socket_directory / "agent"))
    connection.send(request + secret)
    assert select.select([connection], [], [], 10)[0], "the agent takes no request"
    return connection


def start_host_with_small_agent():
    """Its agent has room for 256 lanes, and for 64 of one user in one namespace."""
    host = TenantHost(2, has_agent=False)
    host.agent = host.start_agent("prlimit", "--nofile=1024")
    return host


def check_tenant_gets_a_lane(fleet, host):
    counter = start_counter(fleet, host)
    wait_until(lambda: send_request(counter, 20) and has_lane(counter))


CONNECTING_SOURCE = """
import socket, struct, sys
def connect():
    with socket.socket() as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.setblocking(False)
        link.connect_ex((sys.argv[1], int(sys.argv[2])))
for _ in range(10_000):
    connect()
print("connecting")
while True:
    connect()
"""


def test_links_that_a_lane_has_left_are_limited_and_expire():
    """B765."""
    tenant = RawTenant()
    offer = tenant.fetch_offer()
    links = [tenant.open_lane(tenant.connect_link(), offer, number) for number in range(1, 1501)]
    assert count_descriptors(tenant.switch_pid) < 1200 < len(links)
    wait_until(lambda: count_descriptors(tenant.switch_pid) < 150)


def test_links_leave_descriptors_to_the_control_plane():
    """B765."""
    tenant, links = RawTenant(), []
    resource.prlimit(tenant.switch_pid, resource.RLIMIT_NOFILE, (512, 512))
    with pytest.raises((AssertionError, OSError)):
        while len(links) < 600:
            links.append(tenant.connect_link())
    assert count_descriptors(tenant.switch_pid) <= 400


def test_records_without_frames_take_little_time():
    """B766."""
    tenant = RawTenant()
    links = [tenant.open_lane(tenant.connect_link(), tenant.fetch_offer()) for _ in range(32)]
    records = memoryview(pack_record(RELEASE, 2, bytes(8)) * 16384)
    offsets = dict.fromkeys(links, 0)

    def send_records():
        for link in select.select([], list(offsets), [], 0.1)[1]:
            try:
                offsets[link] = (offsets[link] + link.send(records[offsets[link] :])) % 16
            except OSError:
                del offsets[link]

    assert measure_core_fraction(tenant.switch_pid, send_records) < MAX_CORE_FRACTION


def test_connections_without_a_token_take_little_time_and_displace_no_other_source():
    """B715 and B775."""
    tenant = RawTenant()
    waiting_link = tenant.connect_link(source_ip=tenant.fleet.get_ip("a1"))
    links = collections.deque(maxlen=1500)
    challenges = pack_record(CHALLENGE, 0, bytes(8)) * 10

    def connect():
        with contextlib.suppress(OSError):
            links.append(socket.create_connection(tenant.switch_address, 0.01, (LAN_IP, 0)))
            links[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            links[-1].sendall(challenges)

    fraction = measure_core_fraction(tenant.switch_pid, connect)
    tenant.open_lane(waiting_link, tenant.fetch_offer())
    assert fraction < MAX_CORE_FRACTION
    time.sleep(5)
    tenant.open_lane(tenant.connect_link(), tenant.fetch_offer())


def test_idle_requests_from_many_namespaces_leave_room_in_the_agent():
    """R4."""
    tenant, host = RawTenant(), start_host_with_small_agent()
    request = tenant.pack_request(bytes(88))
    connections = [
        ask_agent(host, request, namespace=namespace)
        for namespace in map(Host, range(3, 9))
        for _ in range(60)
    ]
    check_tenant_gets_a_lane(tenant.fleet, host)
    assert count_descriptors(host.agent.pid) < 60 < len(connections)


def test_requests_for_silent_ports_leave_few_links_in_the_agent():
    """R4."""
    tenant, host = RawTenant(), TenantHost(2)
    add_filter_rules(f"ip daddr {LAN_IP} tcp dport >= 20000 drop")
    request = tenant.pack_request(bytes(88))[8:] + bytes(16)
    for port in range(20000, 25000):
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
            connection.connect(str(host.socket_directory / "agent"))
            connection.send(pack_address(LAN_IP, port) + request)
            select.select([connection], [], [], 10)
    assert count_descriptors(host.agent.pid) < 1100


def test_unread_grants_count_against_their_tenant():
    """R5."""
    tenant, host = RawTenant(), start_host_with_small_agent()
    connections = []

    def ask_for_lane():
        """Returns whether the agent has granted it."""
        request = tenant.pack_request(tenant.fetch_offer())
        with contextlib.suppress(ConnectionResetError), tenant.connect_link() as link:
            link.sendall(pack_record(CHALLENGE, 0, ask_agent(host, request).recv(8)))
            connections.append(ask_agent(host, request, link.recv(24)[8:]))
            connections[-1].shutdown(socket.SHUT_RDWR)
            return len(connections[-1].recv(64, socket.MSG_PEEK)) == 16
        return False

    assert 32 <= sum(ask_for_lane() for _ in range(100)) <= 48
    check_tenant_gets_a_lane(tenant.fleet, host)
    connections.clear()
    wait_until(ask_for_lane)


# A handshake of the tenant may pass by chance.
@known_bug("B891", is_deterministic=False)
def test_connections_without_a_token_keep_no_tenant_of_that_host_from_its_lane():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    host.start_python(CONNECTING_SOURCE, fleet.get_ip("s1"), DATA_PORT)
    counter = start_counter(fleet, host)
    has_got_lane = poll_until(lambda: send_request(counter, 20) and has_lane(counter), 3)
    check_promise(has_got_lane, "the tenant has no lane after 3 s")


@known_bug("J15")
def test_agent_connects_to_no_port_but_a_switchs():
    tenant, host = RawTenant(), TenantHost(2)
    server = socket.create_server((LAN_IP, 8000))
    ask_agent(host, pack_address(LAN_IP, 8000) + tenant.pack_request(bytes(88))[8:])
    check_promise(not select.select([server], [], [], 3)[0], "the agent has connected")
