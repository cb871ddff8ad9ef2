"""A link keeps its lanes on a slow path, and leaves a broken one."""

import signal
import time

import pytest
from harness import (
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    known_bug,
    poll_until,
    wait_until,
)
from harness.callers import Caller, read_network_counter
from harness.delay_line import insert_delay_line
from harness.processes import signal_processes
from harness.tenant_hosts import DATA_PORT, TenantHost, start_fleet_on_lan

PROXY_PORT = 15001
PROXY_MARK = 7

# A service mesh's proxy, which ends TCP on the tenant's host.
PROXY_SOURCE = f"""
import contextlib, socket, sys, threading
def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
def serve_connection(client):
    with client, socket.socket() as server, contextlib.suppress(OSError):
        server.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, {PROXY_MARK})
        server.connect((sys.argv[1], {DATA_PORT}))
        threading.Thread(target=copy_bytes, args=(server, client)).start()
        copy_bytes(client, server)
listener = socket.create_server(("127.0.0.1", {PROXY_PORT}))
print("ready")
while True:
    threading.Thread(target=serve_connection, args=(listener.accept()[0],)).start()
"""


@pytest.fixture
def fleet():
    return start_fleet_on_lan()


def start_caller(fleet, host, **options):
    caller = Caller(fleet, host, **options)
    caller.wait_for_lane()
    return caller


def check_all_replied(caller, duration_s):
    time.sleep(duration_s)
    outcomes = caller.take_outcomes()
    check_promise(set(outcomes) == {"replied"}, outcomes)


def count_during(host, counter_name, duration_s):
    earlier_count = read_network_counter(host, counter_name)
    time.sleep(duration_s)
    return read_network_counter(host, counter_name) - earlier_count


def test_link_with_long_round_trip_outlasts_pauses_of_its_traffic(fleet):
    host = TenantHost(2)
    insert_delay_line(host, round_trip_s=0.22)
    caller = start_caller(fleet, host)
    caller.take_outcomes("interval_s = 1.0")
    check_promise(count_during(host, "TcpActiveOpens", 8) == 0, "the link has reconnected")
    check_all_replied(caller, 0)


def test_own_relay_uses_tcp_at_long_round_trip(fleet):
    host = TenantHost(2)
    insert_delay_line(host, round_trip_s=0.06)
    caller = start_caller(fleet, host)
    caller.take_outcomes("batch_size, payload = 100, os.urandom(200)")
    host.agent.kill()
    wait_until(caller.has_own_relay)
    check_all_replied(caller, 1)
    uses_tcp = poll_until(lambda: count_during(host, "UdpOutDatagrams", 1) < 30, timeout_s=10)
    check_promise(uses_tcp, "the lane uses a tunnel")
    check_all_replied(caller, 0)


def test_own_relay_leaves_its_tunnel_when_tcp_returns(fleet):
    host = TenantHost(2)
    caller = start_caller(fleet, host)
    add_filter_rules(f"tcp dport {DATA_PORT} drop")
    host.agent.kill()
    wait_until(lambda: count_during(host, "UdpOutDatagrams", 1) >= 30)
    clear_filter_rules()
    uses_tcp = poll_until(lambda: count_during(host, "UdpOutDatagrams", 1) < 30, timeout_s=15)
    check_promise(uses_tcp, "the lane stays in its tunnel")
    check_all_replied(caller, 0)


def test_path_that_drops_large_packets_silently(fleet):
    host = TenantHost(2)
    insert_delay_line(host, path_mtu=1280)
    host.run_shell(f"ip route add {fleet.get_ip('a1')} dev eth0 mtu 1280")
    caller = start_caller(fleet, host)
    caller.take_outcomes("batch_size, payload = 64, os.urandom(100)")
    check_all_replied(caller, 6)
    # The agent has found a size that passes.
    wait_until(lambda: not caller.has_own_relay())
    check_promise(not poll_until(caller.has_own_relay, timeout_s=3), "the link keeps breaking")
    check_all_replied(caller, 0)


def test_tcp_stops_behind_a_proxy(fleet):
    host = TenantHost(2)
    host.start_python(PROXY_SOURCE, fleet.get_ip("s1"))
    rule = f"meta mark != {PROXY_MARK} tcp dport {DATA_PORT} redirect to {PROXY_PORT}"
    chain = f"chain output {{ type nat hook output priority -100; {rule}; }}"
    host.run_shell(f"echo 'table ip mesh {{ {chain}; }}' | nft -f -")
    caller = start_caller(fleet, host)
    add_filter_rules(f"tcp dport {DATA_PORT} drop")
    check_all_replied(caller, 4)


@known_bug("B964", is_deterministic=False)
def test_change_to_a_tunnel_at_long_round_trip_times_out_no_call(fleet):
    host = TenantHost(2)
    insert_delay_line(host, round_trip_s=0.25)
    caller = start_caller(fleet, host, timeout_s=1.0)
    # The link measures its round trip.
    time.sleep(2)
    add_filter_rules(f"tcp dport {DATA_PORT} drop")
    check_all_replied(caller, 3)


def test_firewall_rejects_both_protocols_briefly(fleet):
    caller = start_caller(fleet, TenantHost(2), timeout_s=8.0)
    add_filter_rules(
        f"tcp dport {DATA_PORT} reject with tcp reset", f"udp dport {DATA_PORT} reject"
    )
    time.sleep(0.5)
    clear_filter_rules()
    check_all_replied(caller, 1)


@pytest.mark.own_cores
def test_flood_on_slow_uplink_times_out_no_call_of_a_neighbor(fleet):
    host = TenantHost(2)
    flooder = start_caller(fleet, host, timeout_s=10.0)
    neighbor = start_caller(fleet, host, name="beta", timeout_s=1.0)
    host.run_shell("tc qdisc add dev eth0 root tbf rate 1mbit burst 2k latency 2s")
    flooder.take_outcomes("batch_size, payload = 250, os.urandom(1000)")
    time.sleep(3)
    neighbor.take_outcomes()
    assert count_during(host, "IpExtOutOctets", 5) > 250_000, "the uplink is not busy"
    check_all_replied(neighbor, 0)


def test_stopped_switch_ends_no_link(fleet):
    host = TenantHost(2)
    start_caller(fleet, host)
    open_count = read_network_counter(host, "TcpActiveOpens")
    for _ in range(3):
        fleet.pause("s1")
        time.sleep(0.4)
        fleet.resume("s1")
        time.sleep(1)
    check_promise(read_network_counter(host, "TcpActiveOpens") == open_count, "a link has ended")


@pytest.mark.own_cores
def test_lanes_stay_on_the_agent_when_their_whole_host_stalls(fleet):
    host = TenantHost(2)
    caller = start_caller(fleet, host)
    open_count = read_network_counter(host, "TcpActiveOpens")
    for _ in range(3):
        signal_processes([caller.process, host.agent], signal.SIGSTOP)
        time.sleep(0.5)
        caller.process.send_signal(signal.SIGCONT)
        time.sleep(0.01)
        host.agent.send_signal(signal.SIGCONT)
        time.sleep(0.5)
    check_promise(read_network_counter(host, "TcpActiveOpens") == open_count, "a lane has moved")
    check_all_replied(caller, 0)
    # A stall of the agent alone is still noticed.
    host.agent.send_signal(signal.SIGSTOP)
    check_all_replied(caller, 1)
    assert caller.has_own_relay()
