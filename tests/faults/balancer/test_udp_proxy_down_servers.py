"""The scan for the flows of down servers does not delay a UDP proxy's recovery."""

from harness import check_promise, poll_until, start_fleet, wait_until
from harness.udp_proxy import Balancer, UdpServer, create_clients, query_servers

# One scan of the flow table takes this long, so no test sees its end.
SCAN_DURATION_S = 120


def start_balancer(server_count):
    """Returns a balancer with a proxy, its servers and its allocation."""
    balancer = Balancer(start_fleet(3, allocator_count=1))
    servers = [UdpServer(f"server{index}", 7001 + index) for index in range(server_count)]
    addresses = [server.address for server in servers]
    command = ["balancer", "create", "game", "--words", 1_000_000, *addresses]
    balancer.fleet.run_cli(*command, profile=balancer.profile)
    balancer.start_proxy()
    wait_until(open_flow, 60)
    allocation = balancer.fleet.connect_client(balancer.profile, timeout=60).find_allocation("game")
    row_count = max(table.row_count for table in allocation.info.tables)
    balancer.fleet.run_cli("tenant", "update", "games", "--max-rate", row_count // SCAN_DURATION_S)
    return balancer, servers, allocation


def open_flow():
    return query_servers(create_clients(1), timeout_s=0.5)[0]


def stop_servers(balancer, servers):
    down_count = balancer.list_states().count("down") + len(servers)
    for server in servers:
        server.stop()
    wait_until(lambda: balancer.list_states().count("down") == down_count, 60, 0.5)


def test_new_flow_opens_before_the_scan_of_a_new_epoch_ends():
    balancer, servers, allocation = start_balancer(4)
    stop_servers(balancer, servers[1:])
    initial_epoch = allocation.info.epoch
    balancer.fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.info.epoch > initial_epoch and allocation.info.state == "serving")
    check_promise(poll_until(open_flow, 30), "no flow opened within 30 s of the new epoch")


def test_flows_of_a_down_server_move_during_the_scan_for_another():
    balancer, servers, _ = start_balancer(3)
    clients = create_clients(30)
    wait_until(lambda: set(query_servers(clients)) == {server.name for server in servers}, 60)
    stop_servers(balancer, servers[:1])
    wait_until(lambda: set(query_servers(clients)) == {"server1", "server2"}, 30)
    stop_servers(balancer, servers[1:2])
    check_promise(
        poll_until(lambda: set(query_servers(clients)) == {"server2"}, 30),
        "some flows still have no server 30 s after theirs went down",
    )
