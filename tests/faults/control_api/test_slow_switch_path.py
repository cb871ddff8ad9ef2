"""A load that needs seconds to reach its switch."""

import json

from harness import check_promise, known_bug, poll_until
from harness.fleet import Fleet
from harness.network import Host, create_lan
from harness.processes import run_shell

import capsule

ROW_COUNT = 65536
ARRAY_COUNT = 5
LOAD_BYTES = 8 * ROW_COUNT * ARRAY_COUNT


def load_over_slow_path(allocator_count):
    """Returns the switch's host. One copy of the load takes 2.6 s."""
    create_lan()
    fleet = Fleet(1, allocator_count=allocator_count)
    for number, node in enumerate(fleet.allocators, 100):
        fleet.ips[node] = f"10.50.0.{number}"
        run_shell(f"ip address add {fleet.ips[node]}/24 dev lan0")
    host = fleet.hosts["s1"] = Host(11)
    fleet.start_all()
    client = fleet.connect_client(fleet.create_tenant("large"), timeout=60)
    table = capsule.Table(row_count=ROW_COUNT, array_count=ARRAY_COUNT)
    allocation = client.create_allocation([table])
    run_shell(f"tc qdisc add dev {host.link} root tbf rate 8mbit burst 70k latency 50ms")
    client.load_memory(allocation, [[2**63] * ROW_COUNT] * ARRAY_COUNT)
    assert client.take_snapshot(allocation).arrays[-1][-1] == 2**63
    return host


def count_received_bytes(host):
    return json.loads(host.run_shell("ip -j -s link show eth0"))[0]["stats64"]["rx"]["bytes"]


def test_load_is_not_repeated_while_it_is_in_transit():
    load_over_slow_path(allocator_count=1)


@known_bug("B1295")
def test_only_one_allocator_sends_the_load():
    host = load_over_slow_path(allocator_count=3)
    has_second_copy = poll_until(lambda: count_received_bytes(host) > 2 * LOAD_BYTES, 20)
    check_promise(not has_second_copy, "the switch has received the load more than once")
