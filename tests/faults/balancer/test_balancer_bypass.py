"""A load balancer's pinned flows while its switch is silent."""

import ast
import time

import pytest
from harness import (
    Fleet,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    run_in_background,
    start_fleet,
    start_python,
    try_call,
    wait_until,
)
from harness.network import add_nft_rules

import capsule

FLOW_COUNT = 50
# Pins every flow to the first backend, drains that, and serves both.
BACKEND_SOURCE = """
import sys, threading, capsule
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
balancer = capsule.LoadBalancer(allocation, timeout=20)
endpoints = [capsule.Endpoint(), capsule.Endpoint()]
def serve_packets(endpoint):
    while True:
        for forward in endpoint.poll(0.01):
            capsule.LoadBalancer.reply(endpoint, forward)
for endpoint in endpoints:
    endpoint.accept(allocation)
    threading.Thread(target=serve_packets, args=[endpoint]).start()
balancer.set_backend(endpoints[0].address)
balancer.route_many([(flow, b"") for flow in range(int(sys.argv[3]))])
balancer.set_backend(endpoints[1].address)
balancer.set_backend(endpoints[0].address, 0)
print()
input()
"""


def silence_switch(allocation):
    add_filter_rules("udp dport 7410 drop")
    wait_until(lambda: allocation.notice and allocation.notice.kind == "unreachable")


def route_during_silence(balancer, allocation, flows):
    """Returns the replies to packets that are submitted 0.3 s before a silence ends."""
    silence_switch(allocation)
    call = run_in_background(balancer.route_many, [(flow, b"") for flow in flows])
    time.sleep(0.3)
    clear_filter_rules()
    wait_until(lambda: not allocation.notice)
    return call.result()


def check_backends_until_bypassed(balancer, allocation, expected_backends):
    """Repeats silences until no packet waits. `expected_backends` has the index for each flow."""

    def bypasses_every_flow():
        replies = route_during_silence(balancer, allocation, expected_backends)
        backends = {reply.flow: reply.backend for reply in replies}
        check_promise(backends == expected_backends, f"the flows reached the backends {backends}")
        return all(reply.state == "unpinned" for reply in replies)

    check_promise(poll_until(bypasses_every_flow, 60, interval_s=1), "packets kept waiting")


def open_drained_balancer(fleet, client):
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(BACKEND_SOURCE, fleet.profile, allocation.id, FLOW_COUNT)
    assert backends.stdout.readline()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    wait_until(lambda: list(balancer.list_backends().values()) == [0, 1])
    return balancer, allocation


def test_bypass_follows_loaded_pins(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    client = fleet.connect_client()
    balancer, allocation = open_drained_balancer(fleet, client)
    fleet.run_cli("alloc", "snapshot", f"{allocation.id:016x}", "-o", "pins")
    client.clear_memory(allocation)
    balancer.set_pool([0, 1])
    check_backends_until_bypassed(balancer, allocation, dict.fromkeys(range(FLOW_COUNT), 1))

    fleet.run_cli("alloc", "load", f"{allocation.id:016x}", "pins")
    # Its Open restores the pool.
    capsule.LoadBalancer(allocation, timeout=20)
    check_backends_until_bypassed(balancer, allocation, dict.fromkeys(range(FLOW_COUNT), 0))


def test_sender_bypasses_after_a_rotation_of_its_credential(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    profile = fleet.create_tenant("games")
    balancer, allocation = open_drained_balancer(fleet, fleet.connect_client(profile))
    options = ["--rotate-credential", "--output-profile", fleet.make_profile_path()]
    fleet.run_cli("tenant", "update", "games", *options)
    check_backends_until_bypassed(balancer, allocation, {FLOW_COUNT: 1})

    operator, revoked = fleet.connect_api(), fleet.connect_api(profile=profile)
    token = operator.call("GetAllocation", allocation_id=allocation.id).token
    revoked.call("GetAllocation", allocation_id=allocation.id, token=token)
    operator.call("UpdateAllocation", allocation_id=allocation.id, rotate_token=True)
    for wrong_token in [b"", bytes(16), token]:
        result = revoked.try_call("GetAllocation", allocation_id=allocation.id, token=wrong_token)
        check_promise(result.code == "UNAUTHENTICATED", f"a revoked credential got {result}")


@pytest.mark.parametrize("has_seen_pins", [True, False])
def test_pinned_flows_keep_their_backend(has_seen_pins, monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    balancer, allocation = open_drained_balancer(fleet, fleet.connect_client())

    if has_seen_pins:
        replies = balancer.route_many([(flow, b"") for flow in range(FLOW_COUNT)])
        assert {reply.backend for reply in replies} == {0}
    # The second half of the flows is new.
    expected_backends = {flow: flow // FLOW_COUNT for flow in range(2 * FLOW_COUNT)}
    check_backends_until_bypassed(balancer, allocation, expected_backends)


@pytest.mark.parametrize("ending", ["answer", "loss", "timeout"])
def test_flow_with_an_unknown_pin_waits(ending, monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(BACKEND_SOURCE, fleet.profile, allocation.id, FLOW_COUNT)
    assert backends.stdout.readline()
    allocation = client.open_allocation(allocation.id)
    silence_switch(allocation)
    balancer = capsule.LoadBalancer(allocation, timeout=1 if ending == "timeout" else 30)

    packets = [(flow, b"") for flow in range(FLOW_COUNT)]
    call = run_in_background(try_call, balancer.route_many, packets)
    time.sleep(0.3)
    if ending == "answer":
        clear_filter_rules()
    elif ending == "loss":
        check_promise(not call.done(), "the packets did not wait for the loss")
        fleet.kill("s1")
        fleet.start("s1")

    replies, error = call.result()
    if ending == "timeout":
        check_promise(isinstance(error, capsule.UnavailableError), f"the error is {error!r}")
    else:
        indexes = {reply.backend for reply in replies or []}
        check_promise(indexes == {int(ending == "loss")}, f"backends {indexes}, error {error}")


# Prints the addresses of three backends, and serves them.
IDLE_BACKENDS_SOURCE = """
import sys, capsule
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
endpoints = [capsule.Endpoint() for _ in range(3)]
for endpoint in endpoints:
    endpoint.accept(allocation)
print(*[endpoint.address for endpoint in endpoints])
while True:
    for endpoint in endpoints:
        for forward in endpoint.poll(0.01):
            capsule.LoadBalancer.reply(endpoint, forward)
"""
REMOVAL_SOURCE = """
import sys, capsule
client = capsule.Client(sys.argv[1])
balancer = capsule.LoadBalancer(client.open_allocation(int(sys.argv[2])), timeout=20)
change, removed_address, new_address = sys.argv[3:]
if change == "later_pool":
    balancer.set_pool([0, 1], removed_backends=[0])
else:
    balancer.remove_backend(removed_address)
    balancer.set_backend(new_address)
balancer.set_pool([0, 2])
"""


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("change", ["later_pool", "reused_index"])
def test_bypass_ignores_the_pins_of_a_removed_backend(change, is_reopened, monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    removed_address, kept_address, new_address = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    balancer.set_backend(removed_address)
    balancer.set_backend(kept_address)
    packets = [(flow, b"") for flow in range(FLOW_COUNT)]
    assert {reply.backend for reply in balancer.route_many(packets)} == {0, 1}

    if is_reopened:
        client.close()
    arguments = [fleet.profile, allocation.id, change, removed_address, new_address]
    assert start_python(REMOVAL_SOURCE, *arguments).wait() == 0
    if is_reopened:
        client = fleet.connect_client()
        allocation = client.open_allocation(allocation.id)
        balancer = capsule.LoadBalancer(allocation, timeout=20)
    wait_until(lambda: list(balancer.list_backends().values()) == [0, 2])

    check_backends_until_bypassed(balancer, allocation, dict.fromkeys(range(FLOW_COUNT), 1))


def test_flows_keep_a_backend_that_reuses_an_index(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    removed_address, kept_address, new_address = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    balancer.set_backend(removed_address)
    balancer.set_backend(kept_address)
    balancer.remove_backend(removed_address)
    balancer.set_backend(new_address)
    replies = balancer.route_many([(flow, b"") for flow in range(FLOW_COUNT)])
    expected_backends = {reply.flow: reply.backend for reply in replies}
    assert set(expected_backends.values()) == {0, 1}
    balancer.set_backend(new_address, 0)

    check_backends_until_bypassed(balancer, allocation, expected_backends)


@pytest.mark.parametrize("changes_object", [False, True])
def test_active_flows_keep_their_backend_after_a_bypass_beyond_the_idle_timeout(
    changes_object, monkeypatch
):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    first_address, second_address, _ = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, idle_timeout=6, timeout=20)
    other_balancer = capsule.LoadBalancer(allocation, idle_timeout=6, timeout=20)
    balancer.set_backend(first_address)

    def has_moved_flow():
        replies = balancer.route_many([(flow, b"") for flow in range(FLOW_COUNT)])
        return any(reply.backend != 0 for reply in replies)

    assert not has_moved_flow()
    balancer.set_backend(second_address)
    assert not has_moved_flow()
    silence_switch(allocation)
    check_promise(not poll_until(has_moved_flow, 7), "a flow moved during the bypass")
    clear_filter_rules()
    wait_until(lambda: not allocation.notice)
    if changes_object:
        balancer = other_balancer
    check_promise(not poll_until(has_moved_flow, 7), "a flow moved after the bypass")


# Prints the backend of each flow that it finds pinned.
ROUTING_SOURCE = """
import sys, capsule
client = capsule.Client(sys.argv[1])
balancer = capsule.LoadBalancer(client.open_allocation(int(sys.argv[2])), timeout=20)
for _ in range(2):
    replies = balancer.route_many([(flow, b"") for flow in range(int(sys.argv[3]))])
print({reply.flow: reply.backend for reply in replies if reply.state == "pinned"})
"""


@pytest.mark.parametrize("eviction", ["shrink", "clear", "unseen_clear"])
def test_bypass_does_not_follow_an_evicted_pin(eviction, monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet, flows = start_fleet(1), range(300)
    client = fleet.connect_client()
    allocation = client.create_allocation(capsule.LoadBalancer.make_tables(20_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    first_address, second_address, _ = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, idle_timeout=300, timeout=20)
    balancer.set_backend(first_address)
    balancer.route_many([(flow, b"") for flow in flows])
    balancer.set_backend(second_address)
    balancer.set_backend(first_address, 0)
    # A new flow bypasses once the scan has ended.
    check_backends_until_bypassed(balancer, allocation, {len(flows): 1})

    if eviction == "shrink":
        client.resize_allocation(allocation, capsule.get_row_counts(allocation, 8000))
    else:
        client.clear_memory(allocation)
    # Its Open restores the pool after the clear.
    sender = start_python(ROUTING_SOURCE, fleet.profile, allocation.id, len(flows))
    expected_backends = ast.literal_eval(sender.stdout.readline())
    if eviction == "clear":
        # These replies show the new pins.
        balancer.route_many([(flow, b"") for flow in flows])
    assert 1 in expected_backends.values()
    check_backends_until_bypassed(balancer, allocation, expected_backends)


# The group ID lets a filter rule select this process. It routes a flow after a line of input.
ISOLATED_SENDER_SOURCE = """
import os, sys, time, capsule
os.setgid(4242)
client = capsule.Client(sys.argv[1])
allocation = client.open_allocation(int(sys.argv[2]))
balancer = capsule.LoadBalancer(allocation, timeout=5)
print()
while not allocation.notice:
    time.sleep(0.05)
print()
input()
try:
    print(balancer.route(0).backend)
except capsule.UnavailableError:
    print("unavailable")
"""


def test_sender_that_reaches_no_allocator_does_not_follow_an_earlier_pool(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    first_address, second_address, _ = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, timeout=20)
    balancer.set_backend(first_address)
    sender = start_python(ISOLATED_SENDER_SOURCE, fleet.profile, allocation.id)
    assert sender.stdout.readline()
    match = f"meta skgid 4242 ip daddr {fleet.ip_prefix}.0.0/16"
    rules = [f"{match} ip protocol tcp reject with tcp reset", f"{match} drop"]
    add_nft_rules("sender", "type filter hook output priority 0", rules)
    assert sender.stdout.readline()
    balancer.set_backend(second_address)
    balancer.set_backend(first_address, 0)
    assert balancer.route(0).backend == 1

    output = sender.communicate("\n", timeout=60)[0].strip()
    assert output
    check_promise(output != "0", "the flow reached the backend of the earlier pool")


def test_bypass_waits_for_the_allocators_and_then_continues(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation(capsule.LoadBalancer.make_tables(100_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    balancer = capsule.LoadBalancer(allocation, timeout=60)
    balancer.set_backend(backends.stdout.readline().split()[0])
    silence_switch(allocation)
    fleet.pause("a1", "a2", "a3")
    call = run_in_background(balancer.route, 0)
    time.sleep(0.3)
    check_promise(not call.done(), "the packet bypassed by an unconfirmed pool")
    fleet.resume("a1", "a2", "a3")
    check_promise(call.result().state == "unpinned", "the packet did not bypass")


def test_balancers_with_the_same_id_in_two_fleets_keep_their_own_pins(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    packets = [(flow, b"") for flow in range(FLOW_COUNT)]

    def start_balancer(ip_prefix, weights):
        fleet = Fleet(1, allocator_count=1)
        fleet.ip_prefix = ip_prefix
        fleet.start_all()
        tables = capsule.LoadBalancer.make_tables(20_000)
        allocation = fleet.connect_client().create_allocation(tables)
        addresses = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id).stdout
        balancer = capsule.LoadBalancer(allocation, idle_timeout=300, timeout=20)
        for address, weight in zip(addresses.readline().split(), weights, strict=True):
            balancer.set_backend(address, weight)
        return allocation, balancer

    allocation, balancer = start_balancer("127.77", [8, 1, 1])
    other_allocation, other_balancer = start_balancer("127.78", [1, 1, 8])
    assert allocation.id == other_allocation.id
    expected_backends = {reply.flow: reply.backend for reply in balancer.route_many(packets)}
    check_backends_until_bypassed(balancer, allocation, expected_backends)
    other_balancer.route_many(packets)
    check_backends_until_bypassed(balancer, allocation, expected_backends)


def test_packet_that_waits_for_the_allocators_restores_its_pin(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation(capsule.LoadBalancer.make_tables(20_000))
    backends = start_python(IDLE_BACKENDS_SOURCE, fleet.profile, allocation.id)
    first_address, second_address, _ = backends.stdout.readline().split()
    balancer = capsule.LoadBalancer(allocation, idle_timeout=6, timeout=60)
    balancer.set_backend(first_address)
    assert balancer.route(0).backend == 0
    balancer.set_backend(second_address)
    balancer.set_backend(first_address, 0)
    assert balancer.route(0).backend == 0
    silence_switch(allocation)
    assert not poll_until(lambda: balancer.route(0).backend != 0, 7)

    fleet.pause("a1", "a2", "a3")
    call = run_in_background(balancer.route, 0)
    time.sleep(0.3)
    clear_filter_rules()
    check_promise(call.result().backend == 0, "the flow moved")
