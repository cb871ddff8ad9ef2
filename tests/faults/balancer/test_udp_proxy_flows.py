"""The pins and source ports of `capsule balancer serve` follow its flows."""

import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import (
    SILENCE_RULE,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    run_in_background,
    run_shell,
    wait_until,
)
from harness.network import add_nft_rules
from harness.store import poll_for_allocations, restore_backup, save_backup
from harness.udp_proxy import PROXY_PORT, UdpServer, create_balancer, create_clients, query_servers

WATCH_HEARTBEAT_INTERVAL_S = 2
SECOND_PORT = 7100


def start_servers():
    return [UdpServer(name, port) for port, name in enumerate("ABC", 7001)]


def start_isolatable_proxy(balancer, *options):
    """Starts the second proxy with a group ID that a filter rule can select."""
    os.setgid(4242)
    proxy = balancer.start_proxy(*options, port=SECOND_PORT)
    os.setgid(0)
    return proxy


def isolate_proxy(balancer, keeps_switch):
    match = f"meta skgid 4242 ip daddr {balancer.fleet.ip_prefix}.0.0/16"
    rules = [f"{match} ip protocol tcp reject with tcp reset"]
    rules += [] if keeps_switch else [f"{match} drop"]
    add_nft_rules("proxy", "type filter hook output priority 0", rules)
    # Its watch ends with the next packet that it sends, which acknowledges a heartbeat.
    time.sleep(WATCH_HEARTBEAT_INTERVAL_S + 1.75)


def check_second_proxy_agrees(clients, expected):
    names = query_servers(clients, ("127.0.0.1", SECOND_PORT), timeout_s=10)
    check_promise(names == expected, f"the second proxy chose {names}, and the first {expected}")


@pytest.mark.parametrize("change", ["failure", "removal"])
def test_flow_that_moved_is_pinned_to_its_new_server(change):
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy()
    clients = create_clients(60)
    wait_until(lambda: set(query_servers(clients)) == set("ABC"))
    servers[0].stop()
    wait_until(lambda: set(query_servers(clients, timeout_s=0.3)) == set("BC"))
    servers[0].start()
    if change == "removal":
        balancer.change_server("remove", servers[0])
    balancer.change_server("add", servers[0])
    balancer.start_proxy(port=SECOND_PORT)
    check_second_proxy_agrees(clients, query_servers(clients, timeout_s=10))


def test_open_flow_follows_another_proxy_that_moved_it():
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy()
    balancer.start_proxy("--health-interval", 0.1, port=SECOND_PORT)
    clients, second_address = create_clients(60), ("127.0.0.1", SECOND_PORT)
    wait_until(lambda: set(query_servers(clients, second_address)) == set("ABC"))
    servers[0].stop()
    wait_until(lambda: set(query_servers(clients, timeout_s=0.3)) == set("BC"))
    servers[0].start()
    wait_until(lambda: "A" in query_servers(create_clients(10), second_address))
    check_second_proxy_agrees(clients, query_servers(clients, timeout_s=10))


def test_renewals_within_a_low_rate_limit_keep_every_pin():
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    balancer.start_proxy("--idle-timeout", 10)
    balancer.start_proxy("--idle-timeout", 10, port=SECOND_PORT)
    groups = [create_clients(10) for _ in range(30)]

    def query_groups(interval_s):
        for clients in groups:
            assert set(query_servers(clients, timeout_s=10)) == {"A"}
            time.sleep(interval_s)

    query_groups(0.03)
    balancer.change_server("add", servers[1])
    # Ten renewals in each idle timeout would take 300 capsules a second.
    balancer.fleet.connect_client().update_tenant("games", max_packets_per_s=150)
    for _ in range(15):
        query_groups(0.033)
    for clients in groups[::3]:
        check_second_proxy_agrees(clients[-1:], ["A"])
        time.sleep(0.1)


def test_datagrams_of_the_server_keep_the_pin():
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    balancer.start_proxy("--idle-timeout", 5)
    balancer.start_proxy("--idle-timeout", 5, port=SECOND_PORT)
    clients = create_clients(30)
    expected = query_servers(clients, timeout_s=10)
    balancer.change_server("add", servers[1])
    for _ in range(55):
        for peer in servers[0].peers:
            servers[0].send_reply(b"update", peer)
        time.sleep(0.2)
    check_second_proxy_agrees(clients, expected)


def test_client_whose_flow_has_ended_does_not_return_to_a_drained_server():
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy("--idle-timeout", 6)
    clients = create_clients(30)
    wait_until(lambda: set(query_servers(clients)) == set("ABC"))
    balancer.change_server("drain", servers[0])
    time.sleep(10)
    names = set(query_servers(clients, timeout_s=10))
    check_promise(names == set("BC"), f"the new flows were answered by {names}")


def test_proxy_leaves_ephemeral_ports_free_and_closes_its_own():
    balancer = create_balancer(start_servers())
    proxy = balancer.start_proxy("--idle-timeout", 5)
    run_shell("sysctl net.ipv4.ip_local_port_range='40000 40199'")
    for _ in range(10):
        query_servers(create_clients(40))
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        check_promise(probe.connect_ex(("127.0.0.1", 9)) == 0, "no ephemeral port is free")
    descriptors = Path(f"/proc/{proxy.pid}/fd")
    check_promise(
        poll_until(lambda: len(list(descriptors.iterdir())) < 100, 30),
        "the proxy kept the ports of flows that had ended",
    )


def test_switch_crash_keeps_the_idle_flows_of_a_server_that_was_only_suspected():
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    proxy = balancer.start_proxy("--idle-timeout", 120, stderr=subprocess.PIPE)
    # It misses the failure, and objects.
    balancer.start_proxy("--health-interval", 300, port=SECOND_PORT)
    clients = create_clients(60)
    wait_until(lambda: set(query_servers(clients)) == {"A"})

    def wait_for_output(text):
        assert any(text in line for line in proxy.stderr)

    balancer.change_server("add", servers[1])
    wait_for_output(servers[1].address)
    servers[0].stop()
    wait_for_output(f"{servers[0].address} fails its health checks")
    servers[0].start()
    wait_for_output(f"{servers[0].address} passes its health checks")
    [info] = balancer.fleet.connect_client(balancer.profile).list_allocations()
    balancer.fleet.kill(f"s{info.switch_id}")
    wait_for_output("the switch lost its pins")
    # The proxy renews the pins of idle flows meanwhile. A query would renew them in another way.
    time.sleep(8)
    names = set(query_servers(clients, timeout_s=10))
    check_promise(names == {"A"}, f"the open flows were answered by {names}")


@pytest.mark.parametrize("starts_in_silence", [False, True])
@pytest.mark.usefixtures("each_network_transport")
def test_second_proxy_agrees_while_the_switch_is_silent(starts_in_silence):
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    balancer.start_proxy("--idle-timeout", 300)
    clients = create_clients(30)
    for _ in range(5):
        wait_until(lambda: set(query_servers(clients)) == {"A"})
        time.sleep(0.2)
    balancer.change_server("add", servers[1])
    [info] = balancer.fleet.connect_client(balancer.profile).list_allocations()
    ip = info.switch_address.split(":")[0]
    rule = f"ip daddr {ip} {SILENCE_RULE}"
    if starts_in_silence:
        add_filter_rules(rule)
    balancer.start_proxy("--idle-timeout", 300, port=SECOND_PORT)
    add_filter_rules(rule)
    run_in_background(lambda: (time.sleep(0.5), clear_filter_rules()))
    check_second_proxy_agrees(clients, ["A"] * len(clients))


@pytest.mark.usefixtures("each_network_transport")
def test_second_proxy_learns_the_pins_from_a_failure_of_a_server():
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    balancer.start_proxy("--idle-timeout", 300)
    balancer.start_proxy("--idle-timeout", 300, port=SECOND_PORT)
    servers[1].stop()
    clients = create_clients(60)
    wait_until(lambda: set(query_servers(clients)) == {"A"})
    servers[1].start()
    time.sleep(20)

    add_filter_rules(SILENCE_RULE)
    run_in_background(lambda: (time.sleep(1), clear_filter_rules()))
    check_second_proxy_agrees(clients, ["A"] * len(clients))


def test_proxy_pins_flows_in_the_epoch_of_a_recovery():
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    proxy = balancer.start_proxy(stderr=subprocess.PIPE)
    save_backup(balancer.fleet)
    restore_backup(balancer.fleet)
    balancer.fleet.run_cli("recover", "--keep-credentials")
    assert poll_for_allocations(balancer.fleet, ["game"])
    assert any("the switch lost its pins" in line for line in proxy.stderr)
    clients = create_clients(30)
    for _ in range(20):
        wait_until(lambda: set(query_servers(clients)) == {"A"})
        time.sleep(0.2)
    balancer.change_server("add", servers[1])
    balancer.start_proxy(port=SECOND_PORT)
    check_second_proxy_agrees(clients, ["A"] * len(clients))


def test_switch_crash_does_not_revive_the_entries_of_an_outdated_proxy():
    first_server, second_server, _ = start_servers()
    balancer = create_balancer([first_server])
    outdated_proxy, proxy = (
        balancer.start_proxy("--idle-timeout", 300, port=port, stderr=subprocess.PIPE)
        for port in (PROXY_PORT, SECOND_PORT)
    )
    clients = create_clients(30)
    wait_until(lambda: set(query_servers(clients)) == {"A"})

    def wait_for_output(text, processes=(outdated_proxy, proxy)):
        assert all(any(text in line for line in process.stderr) for process in processes)

    balancer.change_server("add", second_server)
    wait_for_output(second_server.address)
    first_server.stop()
    wait_for_output(f"{first_server.address} is down")
    check_second_proxy_agrees(clients, ["B"] * len(clients))
    first_server.start()
    wait_for_output(f"{first_server.address} is up")
    # The outdated proxy is the first to reach the new epoch.
    proxy.send_signal(signal.SIGSTOP)
    [info] = balancer.fleet.connect_client(balancer.profile).list_allocations()
    balancer.fleet.kill(f"s{info.switch_id}")
    wait_for_output("the switch lost its pins", [outdated_proxy])
    time.sleep(6)
    proxy.send_signal(signal.SIGCONT)
    wait_for_output("the switch lost its pins", [proxy])
    time.sleep(1)
    check_second_proxy_agrees(clients, ["B"] * len(clients))


def test_proxy_that_reaches_no_allocator_does_not_follow_an_earlier_pool(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    balancer.start_proxy()
    start_isolatable_proxy(balancer)
    isolate_proxy(balancer, keeps_switch=False)
    balancer.change_server("add", servers[1])
    balancer.change_server("drain", servers[0])
    clients = create_clients(30)
    wait_until(lambda: set(query_servers(clients)) == {"B"})

    names = set(query_servers(clients, ("127.0.0.1", SECOND_PORT)))
    check_promise("A" not in names, "the second proxy followed the earlier pool")


@pytest.mark.usefixtures("each_network_transport")
def test_second_proxy_follows_pins_from_the_last_moment_of_a_failure():
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    options = ["--idle-timeout", 300, "--health-interval", 0.2]
    balancer.start_proxy(*options)
    balancer.start_proxy(*options, port=SECOND_PORT)
    servers[1].stop()
    wait_until(lambda: set(query_servers(create_clients(30))) == {"A"})
    time.sleep(3)
    clients = create_clients(60)
    assert set(query_servers(clients)) == {"A"}
    servers[1].start()
    wait_until(lambda: "B" in query_servers(create_clients(8), ("127.0.0.1", SECOND_PORT)))

    add_filter_rules(SILENCE_RULE)
    run_in_background(lambda: (time.sleep(1), clear_filter_rules()))
    check_second_proxy_agrees(clients, ["A"] * len(clients))


@pytest.mark.parametrize("reuses_index", [False, True])
def test_proxy_does_not_override_a_pin_to_a_server_that_it_has_not_heard_of(reuses_index):
    servers = start_servers()
    balancer = create_balancer([servers[0], servers[2]] if reuses_index else servers[:1])
    balancer.start_proxy()
    start_isolatable_proxy(balancer)
    isolate_proxy(balancer, keeps_switch=True)
    if reuses_index:
        balancer.change_server("remove", servers[2])
    balancer.change_server("add", servers[1])
    balancer.change_server("drain", servers[0])
    clients = create_clients(30)
    wait_until(lambda: set(query_servers(clients)) == {"B"})

    names = set(query_servers(clients, ("127.0.0.1", SECOND_PORT)))
    check_promise(names <= {"B", None}, f"the second proxy chose {names}")
    run_shell("nft delete table ip proxy")
    wait_until(lambda: None not in query_servers(clients, ("127.0.0.1", SECOND_PORT)))
    check_second_proxy_agrees(clients, ["B"] * len(clients))


def test_proxy_does_not_guess_the_server_of_a_throttled_lookup():
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    balancer.start_proxy("--idle-timeout", 300)
    groups = [create_clients(20) for _ in range(8)]
    for clients in groups:
        assert set(query_servers(clients, timeout_s=10)) == {"A"}
    balancer.change_server("add", servers[1])
    balancer.change_server("drain", servers[0])
    # At this rate the second proxy cannot look all flows up within 100 ms.
    balancer.fleet.connect_client().update_tenant("games", max_packets_per_s=200)
    balancer.start_proxy("--idle-timeout", 300, port=SECOND_PORT)

    clients = [client for group in groups for client in group]
    names = set(query_servers(clients, ("127.0.0.1", SECOND_PORT), timeout_s=5))
    check_promise(names - {None} == {"A"}, f"the pinned flows were answered by {names}")


@pytest.mark.usefixtures("each_network_transport")
def test_second_proxy_does_not_follow_a_pin_that_a_failure_has_replaced():
    servers = start_servers()
    balancer = create_balancer(servers[:1])
    options = ["--idle-timeout", 300, "--health-interval", 0.2]
    balancer.start_proxy(*options)
    balancer.start_proxy(*options, port=SECOND_PORT)
    clients = create_clients(30)
    wait_until(lambda: set(query_servers(clients)) == {"A"})
    balancer.change_server("add", servers[1])
    balancer.change_server("drain", servers[0])
    time.sleep(5)
    servers[0].stop()
    # The new pins equal the hash.
    wait_until(lambda: set(query_servers(clients, timeout_s=0.3)) == {"B"})
    servers[0].start()
    time.sleep(10)

    add_filter_rules(SILENCE_RULE)
    run_in_background(lambda: (time.sleep(1), clear_filter_rules()))
    check_second_proxy_agrees(clients, ["B"] * len(clients))
