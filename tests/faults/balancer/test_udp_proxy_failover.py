"""A server of `capsule balancer serve` fails together with the allocators or the switch."""

import subprocess
import time

import pytest
from balancer.test_udp_proxy_flows import (
    SECOND_PORT,
    isolate_proxy,
    start_isolatable_proxy,
    start_servers,
)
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
from harness.udp_proxy import create_balancer, create_clients, query_servers

PROXY_OPTIONS = ["--idle-timeout", 300, "--health-interval", 0.2]
SECOND_ADDRESS = ("127.0.0.1", SECOND_PORT)

pytestmark = pytest.mark.usefixtures("each_network_transport")


def check_servers(clients, expected_names):
    def has_expected_names():
        return set(query_servers(clients, timeout_s=0.5)) == expected_names

    check_promise(poll_until(has_expected_names, 20), "open flows got no answer")
    names = set(query_servers(create_clients(40), timeout_s=5))
    check_promise(names == expected_names, f"new flows were answered by {names}")


@pytest.mark.parametrize("server_fails_first", [False, True])
@pytest.mark.parametrize("fault", ["no_quorum", "rotation", "silence"])
def test_flows_leave_a_failed_server_by_the_end_of_another_fault(fault, server_fails_first):
    servers = start_servers()
    balancer = create_balancer(servers)
    fleet = balancer.fleet
    balancer.start_proxy(*PROXY_OPTIONS)
    clients = create_clients(40)
    wait_until(lambda: set(query_servers(clients)) == set("ABC"))
    if server_fails_first:
        servers[0].stop()
        check_servers(clients, set("BC"))
    names = query_servers(clients, timeout_s=10)

    if fault == "no_quorum":
        fleet.kill("a1")
    elif fault == "rotation":
        balancer.profile = fleet.make_profile_path()
        options = ["--rotate-credential", "--output-profile", balancer.profile]
        fleet.run_cli("tenant", "update", "games", *options)
    else:
        add_filter_rules(SILENCE_RULE)
    time.sleep(1)
    if not server_fails_first:
        servers[0].stop()
    expected_names = [None if name == "A" else name for name in names]
    for _ in range(2):
        names = query_servers(clients, timeout_s=4)
        check_promise(names == expected_names, f"the open flows were answered by {names}")

    if fault == "no_quorum" and not server_fails_first:
        fleet.start("a1")
    elif fault == "rotation" and not server_fails_first:
        balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    elif fault == "silence":
        clear_filter_rules()
    check_servers(clients, set("BC"))


def test_server_that_recovers_in_a_silence_gets_new_flows_afterwards():
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    servers[0].stop()
    check_servers(create_clients(40), set("BC"))
    add_filter_rules(SILENCE_RULE)
    servers[0].start()
    wait_until(lambda: "down" not in balancer.list_states())
    # The first attempt to write that pool to the switch times out.
    time.sleep(2)
    clear_filter_rules()

    def uses_every_server():
        return set(query_servers(create_clients(40), timeout_s=4)) == set("ABC")

    check_promise(poll_until(uses_every_server, 30), "new flows got no answer")


@pytest.mark.parametrize("trigger", ["long_silence", "no_allocators", "unseen_failure"])
def test_proxy_follows_the_flows_that_another_proxy_has_moved(trigger):
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    balancer.start_proxy("--idle-timeout", 300, "--health-interval", 0)
    start_isolatable_proxy(balancer, *PROXY_OPTIONS)
    # The first proxy sees no failure of their server.
    open_clients = create_clients(60 if trigger == "unseen_failure" else 0)
    query_servers(open_clients, timeout_s=10)
    if trigger == "no_allocators":
        isolate_proxy(balancer, keeps_switch=True)
    servers[1].stop()
    if trigger == "no_allocators":
        names = set(query_servers(create_clients(30), SECOND_ADDRESS, timeout_s=4))
        names &= set(query_servers(create_clients(30), SECOND_ADDRESS))
        check_promise(None in names, "the proxy moved flows without a change of the pool")
        run_shell("nft delete table ip proxy")
    wait_until(lambda: set(query_servers(create_clients(30), SECOND_ADDRESS)) == {"A"})
    clients = open_clients or create_clients(60)
    assert set(query_servers(clients, SECOND_ADDRESS, timeout_s=10)) == {"A"}
    servers[1].start()
    wait_until(lambda: "B" in query_servers(create_clients(8)))

    add_filter_rules(SILENCE_RULE)
    silence_s = 6 if trigger == "long_silence" else 1
    run_in_background(lambda: (time.sleep(silence_s), clear_filter_rules()))
    names = set(query_servers(clients, timeout_s=10))
    check_promise("B" not in names, "the first proxy moved flows that the second had pinned")


def test_open_flow_does_not_return_to_a_recovered_server_in_a_silence():
    servers = start_servers()
    balancer = create_balancer(servers[:2])
    proxy = balancer.start_proxy(*PROXY_OPTIONS, stderr=subprocess.PIPE)
    balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    clients = create_clients(40)
    wait_until(lambda: set(query_servers(clients)) == set("AB"))
    servers[0].stop()
    assert any("is down" in line for line in proxy.stderr)
    wait_until(lambda: set(query_servers(clients, SECOND_ADDRESS, timeout_s=0.3)) == {"B"})
    servers[0].start()
    assert any("is up" in line for line in proxy.stderr)

    add_filter_rules(SILENCE_RULE)
    run_in_background(lambda: (time.sleep(0.7), clear_filter_rules()))
    names = set(query_servers(clients, timeout_s=10))
    check_promise(names == {"B"}, f"the moved flows were answered by {names}")
