"""`capsule balancer serve` with servers and clients on hosts that fail."""

import threading
import time

import pytest
from balancer.test_udp_proxy_failover import PROXY_OPTIONS, SECOND_ADDRESS
from balancer.test_udp_proxy_flows import isolate_proxy, start_isolatable_proxy, start_servers
from harness import LAN_IP, Host, check_promise, create_lan, poll_until, run_shell, wait_until
from harness.network import add_nft_rules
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


@pytest.mark.parametrize("health_interval_s", [0, 0.2])
def test_server_is_down_only_while_no_running_proxy_reaches_it(health_interval_s):
    servers = start_servers()
    balancer = create_balancer(servers)
    proxy = balancer.start_proxy("--idle-timeout", 300, "--health-interval", health_interval_s)
    start_isolatable_proxy(balancer, *PROXY_OPTIONS)
    clients = create_clients(30)
    expected_names = query_servers(clients, timeout_s=10)
    assert set(expected_names) == set("ABC")
    rule = f"meta skgid 4242 udp dport {servers[0].port} drop"
    add_nft_rules("proxy", "type filter hook output priority 0", [rule])

    has_moved = poll_until(lambda: query_servers(clients, timeout_s=10) != expected_names, 5)
    check_promise(not has_moved, "flows left a server that their proxy reaches")
    proxy.kill()
    wait_until(lambda: balancer.list_states() == ["down", "active", "active"])
    assert set(query_servers(clients, SECOND_ADDRESS, timeout_s=10)) == set("BC")


@pytest.mark.parametrize("handicap", ["no_allocators", "replaced_credential", "no_checks"])
def test_any_proxy_that_reaches_the_switch_keeps_its_server_up(handicap):
    servers = start_servers()
    balancer = create_balancer(servers)
    health_interval_s = 0 if handicap == "no_checks" else 1
    proxy = start_isolatable_proxy(balancer, "--health-interval", health_interval_s)
    if handicap == "no_allocators":
        isolate_proxy(balancer, keeps_switch=True)
    elif handicap == "replaced_credential":
        balancer.profile = balancer.fleet.make_profile_path()
        options = ["--rotate-credential", "--output-profile", balancer.profile]
        balancer.fleet.run_cli("tenant", "update", "games", *options)
    rule = f"meta skgid 0 udp dport {servers[0].port} drop"
    add_nft_rules("suspect", "type filter hook output priority 0", [rule])
    balancer.start_proxy(*PROXY_OPTIONS)

    is_down = poll_until(lambda: "down" in balancer.list_states(), 5)
    check_promise(not is_down, "a server that a proxy reaches is down")
    proxy.kill()
    wait_until(lambda: balancer.list_states() == ["down", "active", "active"])


def test_failed_server_goes_down_in_a_balancer_of_an_earlier_release():
    servers = start_servers()
    balancer = create_balancer(servers)
    client = balancer.fleet.connect_client(balancer.profile)
    [info] = client.list_allocations()
    row_counts = [1025] + [table.row_count for table in info.tables[1:]]
    client.resize_allocation(client.open_allocation(info.id), row_counts)
    balancer.start_proxy(*PROXY_OPTIONS)
    servers[0].stop()
    wait_until(lambda: balancer.list_states() == ["down", "active", "active"])


def test_last_server_is_never_down():
    servers = start_servers()[:2]
    balancer = create_balancer(servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    servers[0].stop()
    wait_until(lambda: balancer.list_states() == ["down", "active"])
    servers[1].stop()
    has_changed = poll_until(lambda: balancer.list_states() != ["down", "active"], 4)
    check_promise(not has_changed, f"the states are {balancer.list_states()}")
    servers[0].start()
    wait_until(lambda: balancer.list_states() == ["active", "down"])
    assert set(query_servers(create_clients(30), timeout_s=10)) == {"A"}


def test_remote_server_on_the_port_of_the_proxy_is_used_under_ip_nonlocal_bind():
    create_lan()
    run_shell("sysctl net.ipv4.ip_nonlocal_bind=1")
    create_balancer([UdpServer("A", PROXY_PORT, Host(2))]).start_proxy(ip="0.0.0.0")
    names = set(query_servers(create_clients(10), timeout_s=10))
    check_promise(names == {"A"}, f"the flows were answered by {names}")


def test_flows_leave_a_server_that_is_the_proxy_itself():
    balancer = create_balancer([UdpServer("A", 7001)])
    command = ["balancer", "add", "game", f"127.0.0.2:{PROXY_PORT}"]
    balancer.fleet.run_cli(*command, profile=balancer.profile)
    balancer.start_proxy(ip="0.0.0.0")
    wait_until(lambda: set(query_servers(create_clients(30))) == {"A"})


@pytest.mark.parametrize("options", [[], ["--source", LAN_IP, "--source", "10.50.0.9"]])
def test_open_flows_outlast_their_source_ip(options):
    create_lan()
    run_shell("sysctl net.ipv4.conf.lan0.promote_secondaries=1")
    run_shell("ip address add 10.50.0.9/24 dev lan0")
    clients = open_flows([UdpServer("A", 7001, Host(2)), UdpServer("B", 7001, Host(3))], *options)
    expected_names = query_servers(clients, timeout_s=10)
    run_shell(f"ip address del {LAN_IP}/24 dev lan0")
    names = query_servers(clients, timeout_s=10)
    check_promise(names == expected_names, f"the open flows were answered by {names}")
