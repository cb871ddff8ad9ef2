"""The pins and the pool of a balancer after a crash, a clear or a removal."""

import signal
import socket
import struct
import time

import pytest
from balancer.test_udp_proxy_agreement import clear_balancer, wait_for_servers
from balancer.test_udp_proxy_failover import PROXY_OPTIONS, SECOND_ADDRESS
from balancer.test_udp_proxy_flows import (
    SECOND_PORT,
    check_second_proxy_agrees,
    isolate_proxy,
    start_isolatable_proxy,
    start_servers,
)
from harness import (
    SILENCE_RULE,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    start_fleet,
    wait_until,
)
from harness.udp_proxy import (
    PROXY_PORT,
    Balancer,
    UdpServer,
    create_balancer,
    create_clients,
    query_servers,
)

THIRD_ADDRESS = ("127.0.0.1", SECOND_PORT + 1)
IP_PKTINFO = 8


def erase_pins(balancer, loss):
    if loss == "clear":
        clear_balancer(balancer)
        return
    api = balancer.fleet.connect_api()
    [record] = api.list_allocations()
    balancer.fleet.kill(f"s{record.switch_id}")
    balancer.fleet.start(f"s{record.switch_id}")
    wait_until(
        lambda: all(item.epoch > record.epoch and item.switch_id for item in api.list_allocations())
    )


def send_updates(servers, duration_s):
    for _ in range(2 * duration_s):
        for server in servers:
            for peer in list(server.peers):
                server.send_reply(b"update", peer)
        time.sleep(0.5)


def check_new_proxy_agrees(balancer, clients, expected, options=PROXY_OPTIONS):
    balancer.start_proxy(*options, port=THIRD_ADDRESS[1])
    names = query_servers(clients, THIRD_ADDRESS, timeout_s=10)
    check_promise(names == expected, f"a new proxy chose {names} instead of {expected}")


def erase_pins_of_moved_flows(loss, options):
    """The flows of A have left the first of two proxies. Both are paused."""
    servers = start_servers()
    balancer = create_balancer(servers)
    outdated_proxy = balancer.start_proxy(*options)
    current_proxy = balancer.start_proxy(*options, port=SECOND_PORT)
    clients = create_clients(60)
    assert set(query_servers(clients, timeout_s=10)) == set("ABC")
    outdated_proxy.send_signal(signal.SIGSTOP)
    time.sleep(2)
    balancer.change_server("remove", servers[0])
    wait_for_servers("BC", SECOND_ADDRESS)
    names = query_servers(clients, SECOND_ADDRESS, timeout_s=10)
    assert set(names) == set("BC")
    balancer.change_server("add", servers[0])
    current_proxy.send_signal(signal.SIGSTOP)
    time.sleep(1.5)

    erase_pins(balancer, loss)
    return balancer, servers, [outdated_proxy, current_proxy], clients, names


@pytest.mark.parametrize("first_to_resume", ["outdated", "current"])
@pytest.mark.parametrize("loss", ["crash", "clear"])
def test_lost_pin_follows_the_proxy_that_the_client_used_last(loss, first_to_resume):
    balancer, servers, proxies, clients, names = erase_pins_of_moved_flows(loss, PROXY_OPTIONS)
    for proxy in proxies if first_to_resume == "outdated" else reversed(proxies):
        proxy.send_signal(signal.SIGCONT)
        # A proxy visits each flow every 2 s. Meanwhile A sends on the flows that have left it.
        send_updates(servers[:1], 8)
    check_new_proxy_agrees(balancer, clients, names)
    check_second_proxy_agrees(clients, names)


@pytest.mark.parametrize("loss", ["crash", "clear"])
def test_idle_flows_are_pinned_after_a_loss_during_a_pause_of_their_proxy(loss):
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    proxy = balancer.start_proxy(*PROXY_OPTIONS)
    clients = create_clients(60)
    names = query_servers(clients, timeout_s=10)
    balancer.change_server("add", servers[2])
    proxy.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    erase_pins(balancer, loss)
    proxy.send_signal(signal.SIGCONT)
    # A proxy visits each flow every 2 s.
    time.sleep(8)
    check_new_proxy_agrees(balancer, clients, names)


def test_lost_pin_follows_a_proxy_that_resumes_after_half_of_the_idle_timeout():
    options = ["--idle-timeout", 30]
    _, servers, proxies, clients, names = erase_pins_of_moved_flows("crash", options)
    for proxy, duration_s in zip(proxies, [18, 3], strict=True):
        proxy.send_signal(signal.SIGCONT)
        send_updates(servers[:1], duration_s)
    check_second_proxy_agrees(clients, names)


def test_proxy_that_has_missed_a_failure_does_not_offer_the_failed_server():
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy("--idle-timeout", 3000, "--health-interval", 0)
    balancer.start_proxy("--idle-timeout", 3000, "--health-interval", 0.2, port=SECOND_PORT)
    clients = create_clients(60)
    assert set(query_servers(clients, timeout_s=10)) == set("ABC")
    # Longer than the delay of a capsule.
    time.sleep(2)
    servers[0].stop()
    wait_for_servers("BC", SECOND_ADDRESS)
    names = query_servers(clients, SECOND_ADDRESS, timeout_s=10)
    servers[0].start()
    wait_for_servers("ABC", SECOND_ADDRESS)
    time.sleep(2)

    send_updates(servers[:1], 2)
    erase_pins(balancer, "crash")
    # A proxy visits each flow every 2 s.
    send_updates(servers[:1], 8)
    check_new_proxy_agrees(balancer, clients, names, ["--idle-timeout", 3000])


@pytest.mark.usefixtures("each_network_transport")
def test_datagrams_of_the_server_restore_a_pin_that_expired_in_a_partition():
    servers = start_servers()
    balancer, options = create_balancer(servers[:1]), ["--idle-timeout", 8]
    balancer.start_proxy(*options)
    clients = create_clients(30)
    names = query_servers(clients, timeout_s=10)
    balancer.change_server("add", servers[1])
    add_filter_rules(SILENCE_RULE)
    send_updates(servers, 9)
    clear_filter_rules()
    send_updates(servers, 8)
    check_new_proxy_agrees(balancer, clients, names, options)


def test_datagrams_of_the_server_keep_a_pin_that_was_lost_during_a_pause():
    servers = start_servers()
    balancer, options = create_balancer(servers[:1]), ["--idle-timeout", 8]
    proxy = balancer.start_proxy(*options)
    clients = create_clients(30)
    names = query_servers(clients, timeout_s=10)
    balancer.change_server("add", servers[1])
    proxy.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    erase_pins(balancer, "crash")
    proxy.send_signal(signal.SIGCONT)
    # They extend a restored pin only after 5 s.
    send_updates(servers, 10)
    check_new_proxy_agrees(balancer, clients, names, options)


def test_outdated_proxy_does_not_pin_flows_to_the_index_of_a_removed_server():
    servers = start_servers()
    balancer = create_balancer(servers)
    proxy = balancer.start_proxy()
    start_isolatable_proxy(balancer)
    clients = create_clients(60)
    assert set(query_servers(clients, SECOND_ADDRESS, timeout_s=10)) == set("ABC")
    isolate_proxy(balancer, keeps_switch=True)
    # The second proxy renews the pins for these datagrams 6 to 8 s after the first ones.
    query_servers(clients, SECOND_ADDRESS, timeout_s=10)
    balancer.change_server("remove", servers[0])
    wait_for_servers("BC")
    names = query_servers(clients, timeout_s=10)
    assert set(names) == set("BC")
    balancer.change_server("add", UdpServer("D", 7004))
    # Its own next renewal would repair the pins.
    proxy.kill()
    time.sleep(8)
    check_new_proxy_agrees(balancer, clients, names, options=[])


def query_loopback_flows(sender, flows, port):
    """Sends one datagram for each flow, from an IP of its own. Returns the names of the servers."""
    names = []
    for offset in range(0, len(flows), 100):
        batch = flows[offset : offset + 100]
        for flow in batch:
            packet_info = struct.pack("!III", 0, (127 << 24) + (1 << 16) + flow, 0)
            control = [(socket.IPPROTO_IP, IP_PKTINFO, packet_info)]
            sender.sendmsg([b"request"], control, 0, ("127.0.0.1", port))
        names += [sender.recv(100).split()[0].decode() for _ in batch]
    return names


@pytest.mark.parametrize("loss", ["crash", "clear"])
def test_many_idle_flows_are_pinned_again_within_2_s(loss):
    old_server, new_server = UdpServer("old", 7011), UdpServer("new", 7012)
    balancer = Balancer(start_fleet(2, allocator_count=1))
    create = ["balancer", "create", "game", old_server.address, "--words", 1_000_000]
    balancer.fleet.run_cli(*create, profile=balancer.profile)
    balancer.start_proxy()
    balancer.start_proxy(port=SECOND_PORT)
    sender = socket.socket(type=socket.SOCK_DGRAM)
    sender.bind(("0.0.0.0", 19999))
    sender.settimeout(10)
    flows = range(1, 30_001)
    assert set(query_loopback_flows(sender, flows, PROXY_PORT)) == {"old"}
    balancer.change_server("add", new_server)
    balancer.change_server("drain", old_server)

    erase_pins(balancer, loss)
    time.sleep(2)
    names = query_loopback_flows(sender, flows[::30], SECOND_PORT)
    # A few flows have no pin, because their rows are full.
    check_promise(names.count("new") <= 50, f"{names.count('new')} of 1,000 open flows moved")
