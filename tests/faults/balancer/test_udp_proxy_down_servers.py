"""The number of servers that are down does not delay a UDP proxy's recovery."""

from harness import check_promise, known_bug, poll_until, start_fleet, wait_until
from harness.udp_proxy import Balancer, UdpServer, create_clients, query_servers

DOWN_COUNT = 12


@known_bug("B807", is_deterministic=False)
def test_new_flow_opens_soon_after_switch_crash():
    fleet = start_fleet(3, allocator_count=1)
    balancer = Balancer(fleet)
    servers = [UdpServer(f"server{index}", 7001 + index) for index in range(DOWN_COUNT + 1)]
    balancer.change_server("create", *servers)
    balancer.start_proxy()
    for server in servers[:DOWN_COUNT]:
        server.stop()
    wait_until(lambda: balancer.list_states().count("down") == DOWN_COUNT, 60, 0.5)

    def open_flow():
        return query_servers(create_clients(1), timeout_s=0.5)[0]

    wait_until(open_flow, 60)
    client = fleet.connect_client(balancer.profile, timeout=60)
    allocation = client.find_allocation("game")
    # At this rate, one scan of the flow table takes about 0.5 s.
    row_count = max(table.row_count for table in allocation.info.tables)
    fleet.run_cli("tenant", "update", "games", "--max-rate", 2 * row_count)
    initial_epoch = allocation.info.epoch
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.info.epoch > initial_epoch and allocation.info.state == "serving")
    check_promise(poll_until(open_flow, 3), "no flow opened within 3 s of the new epoch")
