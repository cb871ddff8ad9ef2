"""Switches that the operator drains, removes, and adds to another cell."""

import contextlib
import socket
import threading
import time

from harness import (
    INCREMENT,
    Fleet,
    add_filter_rules,
    check_promise,
    make_spec,
    poll_until,
    run_in_background,
    start_fleet,
    wait_until,
)
from harness.network import add_nft_rules
from harness.store import list_halt_reasons, restart_allocators_in_turn

import capsule

CAPSULE_COUNT = 1000
ETH_P_IP = 0x0800
NODE_PORT = 7411
RELAY_PORT = 7500


def send_capsules(allocation):
    replies = capsule.Channel().call_many(allocation, INCREMENT, [()] * CAPSULE_COUNT)
    assert all(reply.ok for reply in replies)


def get_capsule_count(fleet):
    return fleet.run_cli("tenant", "show", "acme")["usage"]["capsule_count"]


def move_switch_to_cell(fleet, switch_id, cell):
    node = f"s{switch_id}"
    fleet.run_cli("switch", "drain", switch_id)
    fleet.run_cli("switch", "remove", switch_id)
    fleet.switches[node]["cell"] = cell
    fleet.write_fleet_file()
    fleet.run_cli("switch", "add", switch_id, "--fleet", fleet.fleet_path, "--no-fill")


def test_running_switch_changes_cells():
    fleet = start_fleet(6, 2)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    for cell in (1, 0):
        # The switch gets far ahead of its next cell.
        for _ in range(30 if cell == 1 else 90):
            client.delete_allocation(
                client.create_allocation([capsule.Table(8)], allowed_racks=[2])
            )
        allocation = client.create_allocation([capsule.Table(8)], allowed_racks=[2])
        send_capsules(allocation)
        client.delete_allocation(allocation)
        move_switch_to_cell(fleet, 3, cell)

        def is_switch_up():
            switches = fleet.run_cli("switch", "list")["switches"]
            return all(switch["state"] == "up" for switch in switches)

        wait_until(lambda: any(list_halt_reasons(fleet)) or is_switch_up())
        check_promise(not any(list_halt_reasons(fleet)), f"cell {cell} has halted")
    send_capsules(client.create_allocation([capsule.Table(8)], allowed_racks=[2]))
    wait_until(lambda: get_capsule_count(fleet) >= 3 * CAPSULE_COUNT)
    assert get_capsule_count(fleet) == 3 * CAPSULE_COUNT
    fleet.run_cli("verify")


def test_switch_that_was_fenced_with_an_allocation_changes_cells():
    fleet = start_fleet(6, 2)
    api = fleet.connect_api()
    allocation_id = api.create_allocation(rack=2).id
    fleet.partition(["s3"])
    wait_until(lambda: api.get_state(allocation_id) == "LOST")
    # The answer follows the fencing.
    api.call("DeleteAllocation", allocation_id=allocation_id)
    move_switch_to_cell(fleet, 3, 1)
    # Each allocator's queue of messages for the switch ends with its process.
    restart_allocators_in_turn(fleet)

    fleet.heal_partitions()

    spec = make_spec(racks={"allowed_racks": [2]})
    is_created = poll_until(lambda: api.try_call("CreateAllocation", spec=spec).ok, 15)
    check_promise(is_created, "the switch has not joined its new cell")
    fleet.run_cli("verify")


def test_drained_switch_has_reported_all_usage():
    fleet = start_fleet(3)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    allocation = client.create_allocation([capsule.Table(8)], name="counter")
    round_count = 4
    for _ in range(round_count):
        switch_id = fleet.run_cli("alloc", "show", f"{allocation.id:016x}")["switch_id"]
        send_capsules(allocation)
        fleet.run_cli("switch", "drain", switch_id)
        fleet.terminate(f"s{switch_id}")
        fleet.start(f"s{switch_id}")
        fleet.run_cli("switch", "add", switch_id, "--no-fill")
        fleet.wait_until_ready()
    is_exact = poll_until(lambda: get_capsule_count(fleet) == round_count * CAPSULE_COUNT, 20)
    check_promise(is_exact, f"the total is {get_capsule_count(fleet)}")


def test_switch_that_was_added_to_another_cell_is_no_endpoint():
    fleet = start_fleet(4, 2)
    fleet.switches["s5"] = {"rack": 4, "cell": 1}
    fleet.write_fleet_file()
    fleet.start("s5")
    fleet.run_cli("switch", "add", 5, "--fleet", fleet.fleet_path)
    for port in (7410, 7411):
        endpoint = f"{fleet.get_ip('s5')}:{port}"
        output = fleet.try_cli("alloc", "create", "--rack", 0, "--endpoint", endpoint)
        check_promise("error" in output, f"{endpoint} was accepted")
    fleet.run_cli("alloc", "create", "--rack", 0, "--endpoint", f"{fleet.get_ip('s5')}:9000")


def test_running_switches_that_were_removed_cause_no_election():
    fleet = start_fleet(4, cell_count=2)
    for switch_id in (3, 4):
        fleet.run_cli("switch", "drain", switch_id)
        fleet.run_cli("switch", "remove", switch_id)
    # Each cell returns to its preferred replica.
    time.sleep(5)

    def get_term():
        return wait_until(
            lambda: [cell["term"] for cell in fleet.list_cells() if cell["term"]][1:]
        )[0]

    first_term = get_term()
    time.sleep(15)
    election_count = get_term() - first_term
    check_promise(election_count <= 2, f"the cell had {election_count} elections")


def capture_datagrams(source_ips, destination_ip, packet_count):
    """Returns IP packets, including those that a partition then drops."""
    addresses = {socket.inet_aton(ip) + socket.inet_aton(destination_ip) for ip in source_ips}
    packets = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as capture:
        while len(packets) < packet_count:
            packet = capture.recv(65536)
            if packet[9] == socket.IPPROTO_UDP and packet[12:20] in addresses:
                # Loopback leaves the UDP checksum incomplete, and 0 disables it.
                packets.append(packet[:26] + bytes(2) + packet[28:])
    return packets


class DelayingRelay:
    """Relays the TCP connections to a node, and delays the bytes from `delayed_ip`."""

    def __init__(self, node_ip):
        self.node_ip = node_ip
        self.delayed_ip = None
        self.delay_ended = threading.Event()
        self.server = socket.create_server((node_ip, RELAY_PORT))
        rule = f"ip daddr {node_ip} tcp dport {NODE_PORT} mark 0 dnat to {node_ip}:{RELAY_PORT}"
        add_nft_rules("relay", "type nat hook output priority -100", [rule])
        run_in_background(self.accept_connections)

    def accept_connections(self):
        while True:
            inbound, (peer_ip, _) = self.server.accept()
            outbound = socket.socket()
            outbound.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
            outbound.bind((peer_ip, 0))
            if outbound.connect_ex((self.node_ip, NODE_PORT)):
                inbound.close()
                continue
            run_in_background(self.copy_bytes, inbound, outbound, peer_ip)
            run_in_background(self.copy_bytes, outbound, inbound, self.node_ip)

    def copy_bytes(self, source, destination, source_ip):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if source_ip == self.delayed_ip:
                    self.delay_ended.wait()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


def drop_datagrams(fleet, *nodes):
    """Packets with a mark still pass."""
    ips = ",".join(map(fleet.get_ip, nodes))
    add_filter_rules(
        *(f"ip {key} {{{ips}}} ip protocol udp mark 0 drop" for key in ("saddr", "daddr"))
    )


def test_delayed_messages_of_a_former_cell_change_nothing():
    fleet = Fleet(6, 2)
    relay = DelayingRelay(fleet.get_ip("s3"))
    fleet.start_all()
    api = fleet.connect_api()
    allocation_id = api.create_allocation(rack=2).id
    relay.delayed_ip = fleet.get_ip(fleet.wait_for_leader())
    drop_datagrams(fleet, "s3")
    wait_until(lambda: api.get_state(allocation_id) == "LOST")
    api.call("DeleteAllocation", allocation_id=allocation_id)
    probes = capture_datagrams(map(fleet.get_ip, fleet.allocators), relay.node_ip, 6)
    move_switch_to_cell(fleet, 3, 1)
    fleet.heal_partitions()
    fleet.wait_until_ready()
    spec = make_spec(racks={"allowed_racks": [2]})
    created = wait_until(lambda: api.try_call("CreateAllocation", spec=spec).value)
    allocation = fleet.connect_client().open_allocation(created.allocation.id)
    send_capsules(allocation)
    # The leases end, and no switch is declared down while most switches are silent.
    drop_datagrams(fleet, "s3", "s4", "s5", "s6")
    time.sleep(2)

    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
        for probe in probes:
            sender.sendto(probe, (relay.node_ip, 0))
    time.sleep(0.5)
    relay.delay_ended.set()
    time.sleep(1)

    fleet.heal_partitions()
    fleet.wait_until_ready()
    count = capsule.Channel(timeout=20).call(allocation, INCREMENT).results[0]
    check_promise(count == CAPSULE_COUNT + 1, f"the count is {count} in the same epoch")
