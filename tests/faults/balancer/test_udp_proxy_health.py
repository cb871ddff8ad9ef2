"""`capsule balancer serve` with servers and clients on hosts that fail."""

import threading
import time

import pytest
from harness import LAN_IP, Host, check_promise, create_lan, poll_until, run_shell, wait_until
from harness.udp_proxy import (
    PROXY_PORT,
    UdpServer,
    create_balancer,
    create_clients,
    query_servers,
)

# Longer than any wait of the health check.
OBSERVATION_TIME_S = 12


def check_only_server_a_gets_flows(clients):
    check_promise(
        poll_until(lambda: set(query_servers(clients, timeout_s=0.5)) == {"A"}, 30),
        "the flows of the failed servers did not move",
    )
    deadline = time.monotonic() + OBSERVATION_TIME_S
    while time.monotonic() < deadline:
        names = set(query_servers(create_clients(10), timeout_s=10))
        check_promise(names == {"A"}, f"new flows were answered by {names}")
        time.sleep(0.3)


def open_flows(servers, *options):
    create_balancer(servers).start_proxy(*options)
    clients = create_clients(30)
    wait_until(lambda: set(query_servers(clients)) == {server.name for server in servers})
    return clients


@pytest.mark.parametrize("fault", ["power off", "no route"])
def test_server_on_an_unreachable_host_stays_down(fault):
    create_lan()
    servers = [UdpServer("A", 7001), UdpServer("B", 7001, Host(2))]
    clients = open_flows(servers)
    if fault == "power off":
        servers[1].host.power_off()
        # The entry would take up to a minute to expire.
        run_shell("ip neighbor flush dev lan0")
    else:
        run_shell("ip link set lan0 down")
    check_only_server_a_gets_flows(clients)


def test_closed_ports_of_one_host_stay_down_until_they_open():
    create_lan()
    host = Host(2)
    servers = [UdpServer(name, port, host) for port, name in enumerate("ABC", 7001)]
    clients = open_flows(servers)
    servers[1].stop()
    servers[2].stop()
    check_only_server_a_gets_flows(clients)
    servers[2].start()
    wait_until(lambda: set(query_servers(create_clients(10))) == {"A", "C"}, interval_s=0.5)


def test_server_that_answers_its_checks_late_stays_down():
    servers = [UdpServer("A", 7001), UdpServer("B", 7002)]
    clients = open_flows(servers, "--health-request", "ping")
    send_reply = servers[1].send_reply
    servers[1].send_reply = lambda *arguments: threading.Timer(4, send_reply, arguments).start()
    check_only_server_a_gets_flows(clients)


def test_clients_that_are_powered_off_block_no_reply_to_another():
    create_lan()
    # Whatever the size of the proxy's send buffer, the datagrams that wait for ARP can fill it.
    run_shell("sysctl net.ipv4.neigh.lan0.unres_qlen_bytes=100000000")
    run_shell("sysctl net.ipv4.neigh.lan0.retrans_time_ms=60000")
    server = UdpServer("A", 7001)
    create_balancer([server]).start_proxy(ip=LAN_IP)
    hosts = [Host(2), Host(3)]
    dead_client, live_client = (host.create_socket() for host in hosts)
    wait_until(lambda: query_servers([dead_client], (LAN_IP, PROXY_PORT)) == ["A"])
    (dead_peer,) = server.peers
    wait_until(lambda: query_servers([live_client], (LAN_IP, PROXY_PORT)) == ["A"])
    hosts[0].power_off()
    run_shell(f"ip neighbor flush {hosts[0].ip}")
    for _ in range(500):
        for _ in range(40):
            server.send_reply(bytes(1200), dead_peer)
        names = query_servers([live_client], (LAN_IP, PROXY_PORT), timeout_s=10)
        check_promise(names == ["A"], "the healthy client got no reply")
