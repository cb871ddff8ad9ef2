"""Allocator failover takes under 1 s."""

import time

import pytest
from harness import add_filter_rules, check_promise, start_fleet, wait_until

pytestmark = pytest.mark.own_cores


def measure_failover(fleet, reaches_store):
    """Returns the seconds without an answer after the leader stops receiving packets."""
    leader = fleet.wait_for_leader()
    others = [node for node in [*fleet.allocators, *fleet.switches] if node != leader]
    api = fleet.connect_api(others[0])
    wait_until(lambda: api.try_call("ListAllocations").ok)
    add_filter_rules("ip saddr 127.77.0.0/16 ip daddr 127.77.0.0/16 numgen random mod 100 < 4 drop")
    fleet.partition(others, [leader], is_one_way=True)
    if not reaches_store:
        # The partition misses the replies on the leader's connections to etcd, which use NAT.
        add_filter_rules(f"ct direction reply ct reply ip daddr {fleet.get_ip(leader)} drop")
    start_time = time.monotonic()
    wait_until(lambda: api.try_call("ListAllocations").ok)
    return time.monotonic() - start_time


@pytest.mark.parametrize("reaches_store", [True, False])
def test_one_way_partition_of_the_leader_with_packet_loss(reaches_store):
    fleet = start_fleet()
    for _ in range(10):
        duration_s = measure_failover(fleet, reaches_store)
        check_promise(duration_s < 1, f"the failover took {duration_s:.2f} s")
        fleet.heal_partitions()
        # The former leader reconnects and catches up.
        time.sleep(3)
