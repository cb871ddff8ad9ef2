"""Two servers of `capsule balancer serve` fail, one recovers, and the switch is briefly silent."""

import time

import pytest
from balancer.test_udp_proxy_flows import SECOND_PORT, start_servers
from harness import (
    SILENCE_RULE,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    run_in_background,
    wait_until,
)
from harness.udp_proxy import create_balancer, create_clients, query_servers

PROXY_OPTIONS = ["--idle-timeout", 300, "--health-interval", 0.2]
SECOND_ADDRESS = ("127.0.0.1", SECOND_PORT)


@pytest.mark.usefixtures("each_network_transport")
def test_proxies_agree_after_one_of_two_failed_servers_recovers():
    servers = start_servers()
    balancer = create_balancer(servers)
    balancer.start_proxy(*PROXY_OPTIONS)
    balancer.start_proxy(*PROXY_OPTIONS, port=SECOND_PORT)
    servers[0].stop()
    servers[1].stop()
    wait_until(lambda: balancer.list_states() == ["down", "down", "active"])
    clients = create_clients(60)
    assert set(query_servers(clients, timeout_s=10)) == {"C"}
    servers[1].start()
    wait_until(lambda: "B" in query_servers(create_clients(8)))
    wait_until(lambda: "B" in query_servers(create_clients(8), SECOND_ADDRESS))
    assert set(query_servers(clients)) == {"C"}

    add_filter_rules(SILENCE_RULE)
    run_in_background(lambda: (time.sleep(0.6), clear_filter_rules()))
    names = query_servers(clients, SECOND_ADDRESS, timeout_s=10)

    assert None not in names
    check_promise("B" not in names, f"{names.count('B')} of 60 pinned flows moved from C to B")
