"""The test's network namespace, its packet filter, and further hosts on veth links."""

import ctypes
import os
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.processes import run_shell, start_process

CLONE_NEWNET = 0x40000000
LAN_IP = "10.50.0.1"
# No capsule and no link reaches a switch.
SILENCE_RULE = "meta l4proto { tcp, udp } th dport 7410 drop"
# Under a packet limit, each packet costs at least this much of the byte rate.
MIN_PACKET_BYTES = 16_000

_libc = ctypes.CDLL(None, use_errno=True)


def enter_private_network():
    assert threading.active_count() == 1, "the test was not forked: install pytest-forked"
    assert _libc.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
    run_shell("ip link set lo up")


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def add_nft_rules(table, chain_type, rules):
    run_nft("\n".join([f"table ip {table} {{", "chain rules {", chain_type, *rules, "}", "}\n"]))


def add_filter_rules(*rules):
    """Applies nftables rules, such as "udp dport 7000 drop", to arriving packets."""
    add_nft_rules("faults", "type filter hook prerouting priority -300", rules)


def clear_filter_rules():
    run_nft("table ip faults\ndelete table ip faults\n")


def make_packet_limit_command(device, packets_per_s, queue_packet_count):
    """Returns the shell command that limits the packets which `device` sends."""
    rate = f"rate {8 * MIN_PACKET_BYTES * packets_per_s} burst {8 * MIN_PACKET_BYTES}"
    return (
        f"tc qdisc add dev {device} root handle 1: tbf {rate} mpu {MIN_PACKET_BYTES} limit 1 && "
        f"tc qdisc add dev {device} parent 1: pfifo limit {queue_packet_count}"
    )


def create_lan():
    """Creates the bridge that each Host joins, on which the test has LAN_IP."""
    run_shell(
        "ip link add lan0 address 02:00:00:00:00:01 type bridge && "
        f"ip address add {LAN_IP}/24 dev lan0 && ip link set lan0 up"
    )


class Host:
    """A network namespace at 10.50.0.`host_number`, on the bridge of `create_lan`."""

    def __init__(self, host_number):
        self.ip = f"10.50.0.{host_number}"
        self.link = f"veth{host_number}"
        holder = start_process("unshare", "--net", "sh", "-c", "echo && exec sleep infinity")
        assert holder.stdout.readline(), "cannot create a network namespace"
        self.namespace_path = f"/proc/{holder.pid}/ns/net"
        self.command_prefix = ["nsenter", f"--net={self.namespace_path}"]
        run_shell(
            f"ip link add {self.link} type veth peer name eth0 netns {holder.pid} && "
            f"ip link set {self.link} master lan0 up"
        )
        self.run_shell(f"ip link set lo up && ip address add {self.ip}/24 dev eth0")
        self.power_on()

    def run_shell(self, command):
        return subprocess.check_output([*self.command_prefix, "sh", "-c", command], text=True)

    def start_process(self, *command, **options):
        return start_process(*self.command_prefix, *command, **options)

    def create_socket(self, socket_type=socket.SOCK_DGRAM, family=socket.AF_INET):
        def create_in_namespace():
            with open(self.namespace_path) as namespace:
                assert _libc.setns(namespace.fileno(), CLONE_NEWNET) == 0
            return socket.socket(family, socket_type)

        with ThreadPoolExecutor(max_workers=1) as executor:
            return executor.submit(create_in_namespace).result()

    def power_off(self):
        """The host stops answering, even to ARP. Its processes keep running."""
        self.run_shell("ip link set eth0 down")

    def power_on(self):
        self.run_shell(f"ip link set eth0 up && ip route replace default via {LAN_IP}")
