"""Two proxies agree on pinned flows after changes that one of them has not seen."""

import signal
import time

import pytest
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
    known_bug,
    poll_until,
    run_in_background,
    run_shell,
    wait_until,
)
from harness.udp_proxy import PROXY_PORT, UdpServer, create_balancer, create_clients, query_servers

pytestmark = pytest.mark.usefixtures("each_network_transport")


def start_silence():
    add_filter_rules(SILENCE_RULE)
    return run_in_background(lambda: (time.sleep(0.6), clear_filter_rules()))


def wait_for_servers(names, address=("127.0.0.1", PROXY_PORT)):
    wait_until(lambda: set(query_servers(create_clients(30), address, 0.5)) == set(names))


@pytest.mark.parametrize("change", ["add", "drain"])
def test_flows_of_a_failed_server_keep_their_pin_after_a_change_of_the_pool(change):
    servers = start_servers()
    balancer = create_balancer(servers[:2] if change == "add" else servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    servers[0].stop()
    wait_for_servers("B" if change == "add" else "BC")
    clients = create_clients(100)
    names = query_servers(clients, timeout_s=10)
    assert None not in names

    balancer.change_server(change, servers[2])
    start_silence()
    check_second_proxy_agrees(clients, names)


@pytest.mark.parametrize("event", ["restart", "removal"])
@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_returning_proxy_follows_the_flows_that_have_left_a_server(fault, event):
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    # The partition does not cover the servers, so health checks would show the restart.
    proxy = start_isolatable_proxy(balancer, "--idle-timeout", 300, "--health-interval", 300)
    clients = create_clients(60)
    assert set(query_servers(clients, SECOND_ADDRESS, timeout_s=10)) == set("ABC")
    if fault == "pause":
        proxy.send_signal(signal.SIGSTOP)
        time.sleep(2)
    else:
        isolate_proxy(balancer, keeps_switch=event == "removal")

    servers[0].stop() if event == "restart" else balancer.change_server("remove", servers[0])
    wait_for_servers("BC")
    names = query_servers(clients, timeout_s=10)
    assert set(names) == set("BC")
    servers[0].start() if event == "restart" else balancer.change_server("add", servers[0])
    wait_for_servers("ABC")
    proxy.send_signal(signal.SIGCONT)
    run_shell("nft flush ruleset")
    # The proxy reconnects to the allocator.
    time.sleep(8)

    check_second_proxy_agrees(clients, names)


@pytest.mark.parametrize("crash_delay_s", [8, 0.3])
def test_open_flows_are_pinned_in_an_epoch_that_starts_after_a_pause_of_their_proxy(crash_delay_s):
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    proxy = balancer.start_proxy(*PROXY_OPTIONS)
    balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    clients = create_clients(90)
    names = query_servers(clients, timeout_s=10)
    balancer.change_server("add", servers[2])
    proxy.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    proxy.send_signal(signal.SIGCONT)
    # A proxy visits each flow every 2 s.
    time.sleep(crash_delay_s)

    api = balancer.fleet.connect_api()
    node = f"s{api.list_allocations()[0].switch_id}"
    balancer.fleet.kill(node)
    balancer.fleet.start(node)
    wait_until(lambda: all(item.epoch > 1 and item.switch_id for item in api.list_allocations()))
    time.sleep(8)
    check_second_proxy_agrees(clients, names)


def test_outdated_proxy_does_not_move_an_open_flow_to_a_removed_server():
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    start_isolatable_proxy(balancer, *PROXY_OPTIONS)
    clients = create_clients(120)
    names = query_servers(clients, SECOND_ADDRESS, timeout_s=10)
    clients = [client for client, name in zip(clients, names, strict=True) if name == "B"]
    isolate_proxy(balancer, keeps_switch=True)
    balancer.change_server("remove", servers[0])
    balancer.change_server("add", UdpServer("D", 7004))
    servers[1].stop()
    wait_for_servers("CD")
    assert set(query_servers(clients, timeout_s=10)) == set("CD")
    # The second proxy sees the failure and the recovery too.
    time.sleep(1)
    servers[1].start()
    time.sleep(2)

    names = query_servers(clients, SECOND_ADDRESS)
    check_promise("A" not in names, f"{names.count('A')} flows moved to the removed server")


@pytest.mark.parametrize("reuses_index", [False, True])
def test_proxy_without_allocators_stops_only_the_flows_of_a_removed_server(reuses_index):
    servers = start_servers()[:2]
    balancer = create_balancer(servers)
    balancer.start_proxy("--idle-timeout", 30)
    start_isolatable_proxy(balancer, "--idle-timeout", 30)
    clients = create_clients(40)
    names = query_servers(clients, SECOND_ADDRESS, timeout_s=10)
    assert set(names) == set("AB")
    isolate_proxy(balancer, keeps_switch=True)
    balancer.change_server("remove", servers[0])
    if reuses_index:
        balancer.change_server("add", UdpServer("D", 7004))
        moved_clients = [client for client, name in zip(clients, names, strict=True) if name == "A"]
        assert set(query_servers(moved_clients, timeout_s=10)) == {"D"}

    expected_names = [None if name == "A" else name for name in names]
    has_stopped = poll_until(lambda: query_servers(clients, SECOND_ADDRESS) == expected_names, 20)
    check_promise(has_stopped, f"the flows reach {query_servers(clients, SECOND_ADDRESS)}")


def test_flow_that_opened_in_a_silence_is_pinned_when_the_switch_answers():
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    balancer.start_proxy(*PROXY_OPTIONS, "--max-ports", 4096)
    balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    clients = create_clients(90)
    silence = start_silence()
    names = query_servers(clients, timeout_s=10)
    silence.result()
    time.sleep(0.8)

    balancer.change_server("add", servers[2])
    check_second_proxy_agrees(clients, names)


@pytest.mark.parametrize(
    "command", ["show", "serve", pytest.param("drain", marks=known_bug("B351"))]
)
def test_command_does_not_stop_a_proxy_without_allocators(command):
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    start_isolatable_proxy(balancer, *PROXY_OPTIONS)
    servers[0].stop()
    wait_for_servers("BC")
    wait_for_servers("BC", SECOND_ADDRESS)
    isolate_proxy(balancer, keeps_switch=True)

    if command == "show":
        balancer.change_server("show")
    elif command == "drain":
        balancer.change_server("drain", servers[0])
    else:
        balancer.start_proxy("--idle-timeout", 400, port=SECOND_PORT + 1)
    names = query_servers(create_clients(30), SECOND_ADDRESS, timeout_s=5)
    check_promise(None not in names, f"{names.count(None)} of 30 new flows got no answer")


@pytest.mark.parametrize("is_paused", [False, True])
def test_open_flows_need_no_packet_rate_while_the_allocators_are_down(is_paused):
    balancer = create_balancer(start_servers())
    proxy = balancer.start_proxy(*PROXY_OPTIONS)
    clients = create_clients(900)
    wait_until(lambda: None not in query_servers(clients, timeout_s=3))
    balancer.fleet.run_cli("tenant", "update", "games", "--max-rate", 200)
    balancer.fleet.kill("a1")
    if is_paused:
        proxy.send_signal(signal.SIGSTOP)
        time.sleep(1.2)
        proxy.send_signal(signal.SIGCONT)
    time.sleep(1)

    names = query_servers(clients, timeout_s=8)
    check_promise(None not in names, f"{names.count(None)} of 900 open flows got no answer")


def clear_balancer(balancer):
    balancer.fleet.run_cli("alloc", "clear", "game", profile=balancer.profile)


def test_new_flows_open_after_a_clear():
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    balancer.start_proxy(*PROXY_OPTIONS)
    balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    balancer.change_server("add", servers[2])
    clear_balancer(balancer)
    time.sleep(1)

    clients = create_clients(30)
    names = query_servers(clients, timeout_s=10)
    check_promise(None not in names, f"{names.count(None)} of 30 new flows got no answer")
    has_pool = poll_until(lambda: "C" in query_servers(create_clients(30)), 20, interval_s=1)
    check_promise(has_pool, "no new flow reached the added server")
    check_second_proxy_agrees(clients, names)


@pytest.mark.parametrize("clear_delay_s", [8, 0])
def test_proxy_does_not_pin_the_flows_that_have_left_it_after_a_clear(clear_delay_s):
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    second_proxy = balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    clients = create_clients(90)
    assert set(query_servers(clients, timeout_s=10)) == set("ABC")
    balancer.change_server("remove", servers[0])
    wait_for_servers("BC", SECOND_ADDRESS)
    names = query_servers(clients, SECOND_ADDRESS, timeout_s=10)
    assert set(names) == set("BC")
    balancer.change_server("add", servers[0])
    # A proxy visits each flow every 2 s.
    time.sleep(clear_delay_s)

    clear_balancer(balancer)
    time.sleep(6)
    # The pause makes the second proxy look up its open flows.
    second_proxy.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    second_proxy.send_signal(signal.SIGCONT)
    check_second_proxy_agrees(clients, names)


def test_proxy_opens_flows_between_frequent_clears():
    balancer = create_balancer(start_servers())
    balancer.start_proxy(*PROXY_OPTIONS)
    api = balancer.fleet.connect_api()

    def query_later():
        time.sleep(1)
        return query_servers(create_clients(30), timeout_s=5)

    query = run_in_background(query_later)
    while not query.done():
        [record] = api.list_allocations()
        api.call("AccessMemory", allocation_id=record.id, epoch=record.epoch, clear=True)
        time.sleep(0.5)
    check_promise(None not in query.result(), "new flows got no answer")
