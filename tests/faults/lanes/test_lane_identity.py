"""A lane connects only its switch and the tenant that holds its address and a valid token."""

import collections
import contextlib
import os
import re
import signal
import socket
import struct
import sys
import time
from pathlib import Path

import pytest
from harness import (
    check_promise,
    known_bug,
    run_in_background,
    run_shell,
    start_process,
    wait_until,
)
from harness.network import add_nft_rules
from harness.tenant_hosts import (
    DATA_PORT,
    LAN_NETWORK,
    TenantHost,
    has_lane,
    send_request,
    start_fleet_on_lan,
)

import capsule

FLOATING_IP = "10.50.0.9"
FORWARD = capsule.Program("forward 0")
OPEN, ACCEPT, FRAME, SECRET, CHALLENGE = 2, 3, 5, 10, 11

ENDPOINT_SOURCE = """
import sys, capsule
profile, allocation_id, address, name = sys.argv[1:]
allocation = capsule.Client(profile).open_allocation(int(allocation_id))
endpoint = capsule.Endpoint(address)
endpoint.accept(allocation)
print("ready")
while True:
    for forward in endpoint.poll(1):
        endpoint.reply(forward, payload=name)
"""

# For each request it makes that many calls, and prints their outcomes and totals.
COUNTER_SOURCE = """
import json, sys, time, capsule
allocation = capsule.Client(sys.argv[1]).open_allocation(int(sys.argv[2]))
program = capsule.Program(".array counts\\n.result total\\nadd_fetch total, counts[0], 1")
channel = capsule.Channel()
print("ready")
for line in sys.stdin:
    replies = []
    for _ in range(json.loads(line)):
        replies += channel.call_many(allocation, program, [()])
        time.sleep(0.002)
    print(json.dumps([reply.results[0] if reply.ok else reply.outcome for reply in replies]))
"""


class Service:
    """An allocation with one endpoint, and a channel on the switch's host."""

    def __init__(self, ip):
        self.fleet = start_fleet_on_lan()
        self.profile = self.fleet.create_tenant("acme", "--network", LAN_NETWORK)
        self.client = self.fleet.connect_client()
        self.address = f"{ip}:7000"
        created = self.fleet.connect_client(self.profile).create_allocation(
            [capsule.Table(row_count=16)], endpoints=[self.address]
        )
        self.allocation = self.client.open_allocation(created.id)
        self.channel = capsule.Channel()

    def start_endpoint(self, host, name, address=None):
        arguments = [self.profile, self.allocation.id, address or self.address, name]
        return host.start_python(ENDPOINT_SOURCE, *arguments)

    def count_answers(self, call_count):
        """Counts the endpoints' names, and the outcomes of the calls that failed."""
        answers = collections.Counter()
        for _ in range(call_count):
            reply = self.channel.call_many(self.allocation, FORWARD, [()])[0]
            answers[reply.payload.decode() if reply.ok else reply.outcome] += 1
            time.sleep(0.002)
        return answers

    def wait_for_lane(self, endpoint):
        wait_until(lambda: self.count_answers(20) and has_lane(endpoint))
        # The channel keeps to UDP for a while after the endpoint had no lane.
        self.count_answers(500)


def move_floating_ip(source, destination):
    if source:
        source.run_shell(f"ip address delete {FLOATING_IP}/32 dev eth0")
    destination.run_shell(f"ip address add {FLOATING_IP}/32 dev eth0")
    run_shell("ip neighbor flush dev lan0")


def start_counter(fleet, host, network=LAN_NETWORK):
    profile = fleet.create_tenant("acme", "--network", network)
    allocation = fleet.connect_client(profile).create_allocation([capsule.Table(row_count=16)])
    return host.start_python(COUNTER_SOURCE, profile, allocation.id)


def test_holder_of_the_abstract_name_on_another_host_gets_no_connection():
    """B761."""
    service, host = Service("10.50.0.2"), TenantHost(2)
    name = re.search(r"@(capsule-lanes-\w+)", Path("/proc/thread-self/net/unix").read_text())[1]
    listener = host.create_socket(socket.SOCK_SEQPACKET, socket.AF_UNIX)
    listener.bind("\0" + name)
    listener.listen()
    listener.setblocking(False)
    endpoint = service.start_endpoint(host, "genuine")
    assert service.count_answers(500) == {"genuine": 500}
    with pytest.raises(BlockingIOError):
        listener.accept()
    service.wait_for_lane(endpoint)


def test_holder_of_the_switchs_tcp_port_gets_no_capsule():
    """B763."""
    fleet = start_fleet_on_lan()
    address = (fleet.get_ip("s1"), DATA_PORT)
    with socket.create_connection(address) as link:
        greeting = link.recv(16, socket.MSG_WAITALL)
    fleet.terminate("s1")
    listener = socket.create_server(address)
    record_types, secrets = set(), []

    def serve_link(link):
        link.sendall(greeting)
        while len(header := link.recv(8, socket.MSG_WAITALL)) == 8:
            record_type, _, word_count, stream_id = struct.unpack("<BBHI", header)
            body = link.recv(8 * word_count, socket.MSG_WAITALL) if word_count else b""
            record_types.add(record_type)
            if record_type == SECRET:
                secrets.append(body)
            elif record_type == CHALLENGE:
                link.sendall(
                    struct.pack("<BBHI", SECRET, 0, 2, 0) + wait_until(lambda: secrets)[-1]
                )
            elif record_type == OPEN:
                # The request's signature, which follows its first 7 words, is all that it has.
                answer = bytes(16) + body[56:]
                link.sendall(struct.pack("<BBHI", ACCEPT, 0, len(answer) // 8, stream_id) + answer)

    def accept_links():
        with contextlib.suppress(OSError):
            while True:
                run_in_background(serve_link, listener.accept()[0])

    run_in_background(accept_links)
    fleet.start("s1")
    fleet.wait_until_ready()
    counter = start_counter(fleet, TenantHost(2))
    totals = []
    while len(totals) < 300 or OPEN not in record_types:
        totals += send_request(counter, 10)
        check_promise(FRAME not in record_types, "a capsule with its token reached the impostor")
        assert len(totals) < 5000, "the tenant asked for no lane"
    assert totals == list(range(1, len(totals) + 1))


def test_lane_ends_when_its_host_leaves_the_allowed_networks():
    """B768."""
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    counter = start_counter(fleet, host, network="10.50.0.0/28")
    wait_until(lambda: send_request(counter, 20) and has_lane(counter))
    host.run_shell(f"ip address del {host.ip}/24 dev eth0 && ip address add 10.50.0.99/24 dev eth0")
    assert set(send_request(counter, 5)) == {"timeout"}


@pytest.mark.parametrize("is_former_paused", [False, True])
@pytest.mark.parametrize("has_standby_agent", [False, True])
def test_forwards_reach_a_standby_that_starts_at_a_floating_ip(is_former_paused, has_standby_agent):
    """B751 and B762."""
    service = Service(FLOATING_IP)
    former_host, standby_host = TenantHost(2), TenantHost(3, has_standby_agent)
    move_floating_ip(None, former_host)
    former = service.start_endpoint(former_host, "former")
    service.wait_for_lane(former)
    if is_former_paused:
        former.send_signal(signal.SIGSTOP)
    move_floating_ip(former_host, standby_host)
    standby = service.start_endpoint(standby_host, "standby")
    assert service.count_answers(1) == {"standby": 1}
    assert service.count_answers(200) == {"standby": 200}
    if has_standby_agent:
        service.wait_for_lane(standby)


def check_standby_takes_over(service):
    answers = collections.Counter()

    def has_standby_answered():
        answers.update(service.count_answers(1))
        check_promise("former" not in answers, answers)
        return "standby" in answers

    wait_until(has_standby_answered, timeout_s=5)
    assert service.count_answers(200) == {"standby": 200}


@pytest.mark.parametrize("keeps_ip", [False, True])
@pytest.mark.parametrize("relay", ["agent", "own", "none"])
def test_forwards_reach_a_standby_that_was_running_before_it_got_the_floating_ip(
    relay, keeps_ip, monkeypatch
):
    """B890. In a cloud only the network knows of the move, and the former host keeps the IP."""
    Path("sockets").mkdir()
    monkeypatch.setenv("CAPSULE_SOCKET_DIRECTORY", str(Path("sockets").absolute()))
    service, standby_host = Service(FLOATING_IP), TenantHost(3)
    former_host = TenantHost(2, has_agent=relay != "none")
    if relay == "none":
        # A container on the switch's host.
        former_host.environment = os.environ
    service.start_endpoint(standby_host, "standby", address="0.0.0.0:7000")
    move_floating_ip(None, former_host)
    service.wait_for_lane(service.start_endpoint(former_host, "former"))
    if relay == "own":
        former_host.agent.kill()
        service.count_answers(100)
    if keeps_ip:
        standby_host.run_shell(f"ip address add {FLOATING_IP}/32 dev eth0")
        run_shell(f"ip route add {FLOATING_IP}/32 via {standby_host.ip}")
    else:
        move_floating_ip(former_host, standby_host)
    check_standby_takes_over(service)


def test_forwards_follow_a_floating_ip_that_leaves_the_switchs_host():
    """B890."""
    service, standby_host = Service(FLOATING_IP), TenantHost(3)
    service.start_endpoint(standby_host, "standby", address="0.0.0.0:7000")
    run_shell(f"ip address add {FLOATING_IP}/32 dev lan0")
    arguments = [service.profile, service.allocation.id, service.address, "former"]
    former = start_process(sys.executable, "-u", "-c", ENDPOINT_SOURCE, *arguments)
    assert former.stdout.readline()
    service.wait_for_lane(former)
    run_shell(f"ip address delete {FLOATING_IP}/32 dev lan0")
    move_floating_ip(None, standby_host)
    check_standby_takes_over(service)


# It passes if a stall has just diverted the channel to UDP.
@known_bug("B890", is_deterministic=False)
def test_forwards_follow_a_port_mapping_to_a_standby_that_was_running():
    service, host = Service("10.50.0.2"), TenantHost(2)
    service.start_endpoint(host, "standby", address="0.0.0.0:7001")
    service.wait_for_lane(service.start_endpoint(host, "former"))

    chain = "type nat hook prerouting priority -100; udp dport 7000 redirect to :7001;"
    host.run_shell(f"nft 'table ip ports {{ chain mappings {{ {chain} }}; }}'")

    answers = collections.Counter()
    wait_until(lambda: answers.update(service.count_answers(20)) or "standby" in answers)
    check_promise("former" not in answers, answers)


def test_endpoint_of_a_container_with_its_own_ip_gets_a_lane():
    service, host, container = Service("10.50.0.3"), TenantHost(2), TenantHost(3, has_agent=False)
    container.environment = host.environment
    service.wait_for_lane(service.start_endpoint(container, "genuine"))
    assert service.count_answers(200) == {"genuine": 200}


def test_lane_gets_no_forward_after_its_address_has_been_silent_for_10_s():
    service, host = Service(FLOATING_IP), TenantHost(2)
    move_floating_ip(None, host)
    service.wait_for_lane(service.start_endpoint(host, "former"))
    host.run_shell(f"ip address delete {FLOATING_IP}/32 dev eth0")
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        service.count_answers(1)
    assert service.count_answers(2) == {"timeout": 2}


def test_lane_gets_no_forward_once_its_token_has_ended():
    """B751."""
    service, host = Service("10.50.0.2"), TenantHost(2)
    endpoint = service.start_endpoint(host, "revoked")
    service.wait_for_lane(endpoint)
    options = ["--rotate-credential", "--output-profile", service.fleet.make_profile_path()]
    service.fleet.run_cli("tenant", "update", "acme", *options)
    service.client.rotate_token(service.allocation, previous_token_ttl=0)
    assert service.count_answers(2) == {"timeout": 2}


def test_lane_outlasts_its_lease_and_rotations_of_the_token_without_udp():
    service, host = Service("10.50.0.2"), TenantHost(2)
    service.wait_for_lane(service.start_endpoint(host, "genuine"))

    add_nft_rules("counts", "type filter hook output priority 0", ["udp dport 7000 counter"])
    deadline = time.monotonic() + 13
    service.client.rotate_token(service.allocation, previous_token_ttl=8)
    while time.monotonic() < deadline:
        assert service.count_answers(100) == {"genuine": 100}
    assert 5 <= int(re.search(r"packets (\d+)", run_shell("nft list table ip counts"))[1]) <= 12


def test_restarted_endpoint_gets_forwards_at_once_without_the_agent():
    """B772."""
    service, host = Service("10.50.0.2"), TenantHost(2)
    first = service.start_endpoint(host, "first")
    service.wait_for_lane(first)
    host.agent.kill()
    assert service.count_answers(100) == {"first": 100}
    first.kill()
    service.start_endpoint(host, "second")
    assert service.count_answers(100) == {"second": 100}
