"""`lost` arrives within 2 s while a majority of the allocators is healthy."""

import socket
import time

import pytest
from cli_runner import NOTICE_TIMEOUT_S
from harness import (
    add_filter_rules,
    check_promise,
    known_bug,
    make_spec,
    poll_until,
    start_fleet,
    start_process,
    wait_until,
)
from harness.processes import list_process_tree
from harness.store import (
    ETCD_CLIENT_PORT,
    ETCD_PEER_PORT,
    run_etcdctl,
    wait_for_etcd_leader,
)

import capsule

pytestmark = pytest.mark.own_cores


class WatchedAllocation:
    """A tenant's allocation on switch 1, in a fleet of three switches."""

    def __init__(self):
        self.fleet = start_fleet(3)
        self.notice_times = {}
        self.client = self.fleet.connect_client(
            self.fleet.create_tenant("acme"),
            timeout=60,
            on_notice=lambda notice: self.notice_times.setdefault(notice.kind, time.monotonic()),
        )
        self.allocation = self.client.create_allocation([capsule.Table(1)], allowed_racks=[0])
        self.leader = self.fleet.wait_for_leader()
        self.followers = [node for node in self.fleet.allocators if node != self.leader]

    def drop_leader_packets(self, peers, condition):
        leader_ip = self.fleet.get_ip(self.leader)
        peer_ips = "{" + ",".join(map(self.fleet.get_ip, peers)) + "}"
        # One direction of an etcd connection has 127.0.0.1 in place of its allocator's IP.
        add_filter_rules(
            f"ct reply ip saddr {leader_ip} ct reply ip daddr {peer_ips} {condition} drop",
            f"ct reply ip saddr {peer_ips} ct reply ip daddr {leader_ip} {condition} drop",
        )

    def check_notice_after_kill(self, *nodes):
        kill_time = time.monotonic()
        self.fleet.kill(*nodes)
        check_promise(poll_until(lambda: "lost" in self.notice_times, 6), "no `lost` within 6 s")
        delay_s = self.notice_times["lost"] - kill_time
        check_promise(delay_s < NOTICE_TIMEOUT_S, f"`lost` arrived after {delay_s:.2f} s")


def stall_large_entry(watched, is_only_raft):
    condition = "ip length > 1400"
    if is_only_raft:
        # Then only the commit index shows the fault.
        condition += f" ip saddr {watched.fleet.get_ip(watched.leader)}"
        condition += f" meta l4proto tcp ct original proto-dst {ETCD_PEER_PORT}"
    watched.drop_leader_packets([*watched.followers, *watched.fleet.switches], condition)
    # The log entry of this change exceeds 1,400 bytes.
    spec = make_spec(racks={"allowed_racks": [1, *range(2**31, 2**31 + 1023)]})
    watched.fleet.connect_api(watched.leader).start_call("CreateAllocation", spec=spec)


@pytest.mark.parametrize("is_only_raft", [False, True])
def test_leader_whose_link_drops_large_packets_does_not_delay_the_notice(is_only_raft):
    watched = WatchedAllocation()
    stall_large_entry(watched, is_only_raft)
    time.sleep(0.5)

    watched.check_notice_after_kill("s1")


@known_bug("B991", is_deterministic=False)
def test_leader_that_loses_half_of_its_packets_does_not_delay_the_notice():
    watched = WatchedAllocation()
    add_filter_rules(f"ip saddr {watched.fleet.get_ip(watched.leader)} numgen random mod 2 0 drop")

    watched.check_notice_after_kill("s1")


def test_leader_without_tcp_to_the_switches_does_not_delay_the_notice():
    watched = WatchedAllocation()
    watched.drop_leader_packets(watched.fleet.switches, "ip protocol tcp")
    time.sleep(0.5)

    watched.check_notice_after_kill("s1")


def test_leader_that_is_cut_off_from_the_store_does_not_delay_the_notice():
    watched = WatchedAllocation()
    ports = f"{ETCD_CLIENT_PORT}-{ETCD_PEER_PORT}"
    watched.drop_leader_packets(
        watched.followers, f"meta l4proto tcp ct original proto-dst {ports}"
    )

    watched.check_notice_after_kill("s1")


def test_leader_with_a_slow_disk_does_not_delay_the_notice():
    watched = WatchedAllocation()
    fleet = watched.fleet
    etcd_pid = list_process_tree(fleet.processes[watched.leader].pid)[1]
    options = "-f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=150000"
    start_process("strace", *options.split(), "-p", etcd_pid)

    def has_replaced_both_leaders():
        return watched.leader not in (fleet.wait_for_leader(), wait_for_etcd_leader(fleet))

    check_promise(poll_until(has_replaced_both_leaders, 10), f"{watched.leader} still leads")
    watched.check_notice_after_kill("s1")


def test_leader_crash_after_the_restart_of_a_follower_does_not_delay_the_notice():
    watched = WatchedAllocation()
    fleet, follower = watched.fleet, watched.followers[0]

    def is_member_listening():
        with socket.socket() as tcp_socket:
            return tcp_socket.connect_ex((fleet.get_ip(follower), ETCD_PEER_PORT)) == 0

    fleet.kill(follower)
    fleet.start(follower)
    wait_until(is_member_listening, 60, 0.002)
    # The member's first proposal must be on its way to the leader.
    time.sleep(0.05)

    watched.check_notice_after_kill(watched.leader, "s1")


def test_member_that_votes_but_serves_no_client_does_not_delay_the_notice():
    watched = WatchedAllocation()
    fleet, (restarted, survivor) = watched.fleet, watched.followers
    fleet.kill(restarted)
    # Like a member whose first proposal was lost, which the previous test causes only sometimes.
    add_filter_rules(f"ip daddr {fleet.get_ip(restarted)} tcp dport {ETCD_CLIENT_PORT} drop")
    fleet.start(restarted)
    wait_until(lambda: run_etcdctl(fleet, restarted, "get", "x"), 60)

    fleet.kill(watched.leader)

    api = fleet.connect_api(survivor)
    is_served = poll_until(lambda: api.try_call("GetTenant", timeout_s=5, name="acme").ok, 15)
    check_promise(is_served, f"{survivor} answers no call")
    watched.check_notice_after_kill("s1")
