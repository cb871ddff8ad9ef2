"""The procedure of docs/deployment.md, "Upgrade", from the real programs of earlier releases.

"Previous" means release 0.2.1.
"""

import hashlib
import ipaddress
import itertools
import json
import socket
import threading
from pathlib import Path

import pytest
from harness import (
    BINARY_DIRECTORY,
    INCREMENT,
    Fleet,
    check_promise,
    make_request_id,
    run_in_background,
    wait_until,
)
from harness.memcached import Connection, start_front_end, start_memcached
from harness.store import is_ready, run_etcdctl, save_backup, wait_for_members
from harness.udp_proxy import Balancer, UdpServer, create_clients, query_servers

import capsule

PREVIOUS_DIRECTORY = Path(__file__).parents[3] / "build-previous/bin"
RELEASE_0_3_0_DIRECTORY = Path(__file__).parents[3] / "build-0.3.0/bin"
UPGRADE_DOCUMENT = "docs/deployment.md#upgrade"
ROW_COUNT = 2048
NODE_PORT = 7401
OLD_SWITCH_ID = 9


def start_previous_fleet(*arguments, binary_directory=PREVIOUS_DIRECTORY, **options):
    assert binary_directory.exists(), "run scripts/build-previous-release first"
    fleet = Fleet(*arguments, **options)
    fleet.binary_directory = binary_directory
    fleet.start_all()
    return fleet


def restart_nodes(fleet, *nodes):
    fleet.terminate(*nodes)
    fleet.start(*nodes)


def upgrade_allocators(fleet, drained_switches):
    for node in drained_switches:
        fleet.run_cli("switch", "drain", node[1:])
    save_backup(fleet)
    fleet.binary_directory = BINARY_DIRECTORY
    restart_nodes(fleet, *fleet.allocators)
    wait_until(lambda: all(is_ready(fleet, node) for node in fleet.allocators), 60)


def upgrade_allocators_and_first_switch(fleet):
    upgrade_allocators(fleet, ["s1"])
    restart_nodes(fleet, "s1")
    fleet.run_cli("switch", "add", 1, "--no-fill")
    # That does not wait for a switch that has reported its exit.
    wait_until(lambda: fleet.list_cells()[0]["switches"][0]["condition"] == "up", 60)


def upgrade_switches(fleet, drained_switches):
    nodes = sorted(fleet.switches, key=lambda node: node not in drained_switches)
    for node in nodes:
        fleet.run_cli("switch", "drain", node[1:])
        restart_nodes(fleet, node)
        fleet.run_cli("switch", "add", node[1:], *(["--no-fill"] if node != nodes[-1] else []))


def create_filled_allocation(api, switch_id, **spec_fields):
    allocation = api.create_allocation(ROW_COUNT, **spec_fields)
    api.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)
    load = [{"words": [allocation.id * ROW_COUNT + row for row in range(ROW_COUNT)]}]
    api.call("AccessMemory", allocation_id=allocation.id, epoch=allocation.epoch, load=load)
    return allocation


def read_contents(api):
    """Returns each allocation's epoch, token and words, by ID."""
    contents = {}
    for entry in api.list_allocations():
        result = api.call("AccessMemory", allocation_id=entry.id, epoch=entry.epoch, snapshot=True)
        contents[entry.id] = (entry.epoch, entry.token, [list(one.words) for one in result.arrays])
    return contents


def increment_first_word(fleet, allocation_id):
    client = fleet.connect_client()
    return (
        capsule.Channel(timeout=20)
        .call(client.open_allocation(allocation_id), INCREMENT)
        .results[0]
    )


def describe_alarms(fleet, kind):
    status = fleet.connect_api().call("GetFleetStatus", include_health=True)
    return " ".join(alarm.description for alarm in status.health.alarms if alarm.kind == kind)


@pytest.mark.parametrize("is_rolling", [False, True], ids=["stopped", "rolling"])
def test_upgrade_from_0_3_0_keeps_contents_and_epochs(is_rolling):
    fleet = start_previous_fleet(4, 2, binary_directory=RELEASE_0_3_0_DIRECTORY)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    for switch_id in 2 * list(range(1, 5)):
        create_filled_allocation(api, switch_id)
    api.create_allocation(shard_count=2)
    elastic = [{"row_count": 128, "array_count": 1, "policy": "RESIZE_POLICY_OR"}]
    api.create_allocation(tables=elastic, max_word_count=4096)
    expected = read_contents(fleet.connect_api())

    if is_rolling:
        fleet.binary_directory = BINARY_DIRECTORY
        for node in fleet.allocators:
            wait_for_members(fleet)
            restart_nodes(fleet, node)
            wait_until(lambda: all(is_ready(fleet, node) for node in fleet.allocators), 60)
            fleet.run_cli("alloc", "delete", fleet.run_cli("alloc", "create")["id"])
    else:
        upgrade_allocators(fleet, [])
    # A switch of release 0.3.0 still takes allocations and loads.
    api = fleet.connect_api()
    assert read_contents(api) == expected
    create_filled_allocation(api, 4)
    expected = read_contents(api)
    upgrade_switches(fleet, [])

    assert read_contents(api) == expected
    for allocation_id, (epoch, _, arrays) in expected.items():
        assert epoch == 1
        assert increment_first_word(fleet, allocation_id) == arrays[0][0] + 1
    fleet.run_cli("verify")


def test_stored_plan_outlives_a_leader_of_release_0_3_0_and_then_expires():
    fleet = start_previous_fleet(2, allocator_count=1, binary_directory=RELEASE_0_3_0_DIRECTORY)
    create_filled_allocation(fleet.connect_api(), 1)
    key = "capsule/cells/0/plans/" + b"1/r".hex()
    # A StoredPlan of request "1/r", with one block of each stage of switch 1.
    plan = b"\x0a\x031/r\x42\x18\x18\x01\x2a\x14" + b"\x01" * 20
    wait_until(lambda: run_etcdctl(fleet, "a1", "put", key, input=plan), 60)

    restart_nodes(fleet, "a1")
    wait_until(lambda: is_ready(fleet, "a1"), 60)
    api = fleet.connect_api()
    wait_until(lambda: api.try_call("ListAllocations").ok, 60)
    expected = read_contents(api)
    assert run_etcdctl(fleet, "a1", "get", key)["count"] == 1
    upgrade_allocators(fleet, [])

    wait_until(lambda: "kvs" not in (run_etcdctl(fleet, "a1", "get", key) or ["kvs"]), 60)
    assert len(expected) == 1
    assert read_contents(fleet.connect_api()) == expected


@pytest.mark.parametrize("is_leader_upgraded", [False, True])
def test_clear_repeated_through_a_replica_of_release_0_3_0_keeps_a_later_epoch(is_leader_upgraded):
    fleet = start_previous_fleet(3, binary_directory=RELEASE_0_3_0_DIRECTORY)
    fleet.wait_until_steady()
    fleet.binary_directory = BINARY_DIRECTORY
    *other_nodes, old_node = fleet.allocators
    if is_leader_upgraded:
        for node in other_nodes:
            restart_nodes(fleet, node)
            fleet.wait_until_steady()
        while fleet.wait_for_leader() == old_node:
            fleet.binary_directory = RELEASE_0_3_0_DIRECTORY
            restart_nodes(fleet, old_node)
            fleet.binary_directory = BINARY_DIRECTORY
            fleet.wait_until_steady()
    profile = fleet.restrict_profile([old_node])
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(1)], name="counts")
    command = ["alloc", "clear", "counts", "--request-id", make_request_id()]
    fleet.run_cli(*command, profile=profile)
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.info.epoch == 2 and allocation.info.state == "serving")
    allocation.adopt_epoch(2)
    capsule.Channel(timeout=10).call(allocation, INCREMENT)

    result = fleet.try_cli(*command, profile=profile)
    check_promise("--request-id needs --epoch" in str(result), f"the repeat got {result}")
    if is_leader_upgraded:
        # The bindings for C and Go name the current epoch, as this command does.
        result = fleet.try_cli(*command, "--epoch", "2", profile=profile)
        check_promise("error" in result, f"the repeat for epoch 2 got {result}")
        assert result["error"]["code"] == "data_loss", result
    assert list(client.take_snapshot(allocation).arrays[0]) == [1]


@pytest.mark.parametrize(
    ("switch_count", "cell_count", "drained_switches"),
    [(1, 1, ["s2"]), (2, 1, ["s1"]), (5, 1, ["s1"]), (6, 3, ["s1", "s3", "s5"])],
)
def test_upgrade_keeps_contents_and_epochs(switch_count, cell_count, drained_switches):
    fleet = start_previous_fleet(switch_count, cell_count)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    for switch_id in 2 * list(range(1, switch_count + 1)):
        create_filled_allocation(api, switch_id)
    profile = fleet.create_tenant("limited", "--quota-words", 100_000)
    fleet.connect_api(profile=profile).create_allocation()
    expected = read_contents(fleet.connect_api())
    if switch_count == 1:
        fleet.switches["s2"] = {"rack": 0, "cell": 0}
        fleet.write_fleet_file()
        fleet.start("s2")
        fleet.run_cli("switch", "add", 2, "--fleet", fleet.fleet_path, "--no-fill")

    upgrade_allocators(fleet, drained_switches)
    upgrade_switches(fleet, drained_switches)

    if switch_count == 1:
        fleet.run_cli("switch", "drain", 2)
        fleet.run_cli("switch", "remove", 2)
        fleet.terminate("s2")
    assert read_contents(fleet.connect_api()) == expected
    for allocation_id, (epoch, _, arrays) in expected.items():
        assert epoch == 1
        assert increment_first_word(fleet, allocation_id) == arrays[0][0] + 1
    fleet.run_cli("verify")
    assert not describe_alarms(fleet, "switch_needs_upgrade")
    fleet.run_cli("alloc", "create", profile=profile)


def test_upgrade_of_allocators_that_were_killed_during_moves_between_cells():
    fleet = start_previous_fleet(6, 3)
    api = fleet.connect_api(profile=fleet.create_tenant("acme", "--quota-words", 0))
    ids = [create_filled_allocation(api, 1 + index % 6).id for index in range(12)]
    expected = read_contents(fleet.connect_api())
    versions = dict.fromkeys(ids, 0)

    def move_until_refused(allocation_id):
        for switch_id in itertools.cycle([1, 3, 5, 2, 6, 4]):
            move = api.try_call("MoveAllocation", allocation_id=allocation_id, switch_id=switch_id)
            if move.ok:
                versions[allocation_id] = move.get_value().allocation.version
            elif is_killed.is_set():
                return

    is_killed = threading.Event()
    movers = [run_in_background(move_until_refused, allocation_id) for allocation_id in ids]
    wait_until(lambda: min(versions.values()) > 6, 60)
    is_killed.set()
    fleet.kill(*fleet.allocators)
    for mover in movers:
        mover.result()
    fleet.binary_directory = BINARY_DIRECTORY
    # The upgrade needs an empty switch.
    fleet.switches["s7"] = {"rack": 0, "cell": 0}
    fleet.write_fleet_file()
    fleet.start("s7", *fleet.allocators)
    wait_until(lambda: all(is_ready(fleet, node) for node in fleet.allocators), 60)

    api = fleet.connect_api()
    wait_until(lambda: all(api.get_state(one) == "SERVING" for one in ids), 60)
    assert read_contents(api) == expected
    assert all(api.get_allocation(one).version >= versions[one] for one in ids)
    fleet.run_cli("verify")


def test_balancer_keeps_its_pins_and_cache_serves_no_stale_value():
    fleet = start_previous_fleet(2, allocator_count=1)
    balancer = Balancer(fleet)
    balancer.change_server("create", UdpServer("first", 9001))
    proxy_options = ["--idle-timeout", 600]
    start_memcached()
    services = [balancer.start_proxy(*proxy_options), start_front_end(fleet)]
    clients = create_clients(32)
    wait_until(lambda: set(query_servers(clients)) == {"first"})
    balancer.change_server("add", UdpServer("second", 9002))
    connection = Connection()
    connection.set_value("key", "old")
    wait_until(
        lambda: connection.get_value("key") and int(connection.get_stats("capsule")["switch_hits"])
    )
    # A front end that stops cleanly deletes its cache.
    for process in services:
        process.kill()
        process.wait()

    # The front end's new cache needs an upgraded switch.
    upgrade_allocators_and_first_switch(fleet)

    origin = Connection(11211)
    origin.set_value("key", "new")
    origin.close()
    balancer.start_proxy(*proxy_options)
    start_front_end(fleet)
    for is_upgraded in (False, True):
        if is_upgraded:
            fleet.run_cli("switch", "drain", 2)
            restart_nodes(fleet, "s2")
        names = wait_until(lambda: None not in (names := query_servers(clients)) and names)
        assert set(names) == {"first"}
        assert Connection().get_value("key") == "new"
    assert "second" in query_servers(create_clients(32), timeout_s=20)


def test_previous_switch_serves_but_gets_no_allocation():
    fleet = start_previous_fleet(2, allocator_count=1)
    resident = create_filled_allocation(fleet.connect_api(), 2)
    upgrade_allocators_and_first_switch(fleet)

    api = fleet.connect_api()
    created = [api.create_allocation() for _ in range(8)]
    assert {allocation.switch_id for allocation in created} == {1}
    assert "error" in fleet.try_cli("alloc", "create", "--rack", 1)
    assert not api.try_call("MoveAllocation", allocation_id=created[0].id, switch_id=2).ok
    wait_until(
        lambda: "switch 2 of an earlier release" in describe_alarms(fleet, "switch_needs_upgrade")
    )
    assert increment_first_word(fleet, resident.id) == resident.id * ROW_COUNT + 1


def test_commands_and_allocators_of_different_releases_refuse_each_other():
    fleet = start_previous_fleet(1, allocator_count=1)

    def assert_refused(directory, *command, code="failed_precondition"):
        fleet.binary_directory = directory
        error = fleet.try_cli(*command)["error"]
        assert error["code"] == code and UPGRADE_DOCUMENT in error["message"]

    assert_refused(BINARY_DIRECTORY, "tenant", "create", "acme")
    # An earlier call with the same ID may have run.
    request_options = ["--request-id", make_request_id()]
    assert_refused(BINARY_DIRECTORY, "alloc", "create", *request_options, code="unknown")
    fleet.binary_directory = PREVIOUS_DIRECTORY
    upgrade_allocators(fleet, [])
    assert_refused(PREVIOUS_DIRECTORY, "tenant", "create", "acme")
    assert_refused(PREVIOUS_DIRECTORY, "alloc", "list")
    assert not fleet.connect_api().call("ListTenants").tenants


def test_allocator_waits_while_previous_ones_run_and_can_be_downgraded():
    fleet = start_previous_fleet(2)
    allocation = create_filled_allocation(fleet.connect_api(), 1)
    fleet.binary_directory = BINARY_DIRECTORY
    restart_nodes(fleet, "a3")
    # The second refusal is logged 5 s after the first.
    wait_until(lambda: fleet.read_log("a3").count(UPGRADE_DOCUMENT) >= 2)

    fleet.binary_directory = PREVIOUS_DIRECTORY
    restart_nodes(fleet, "a3")
    wait_until(lambda: all(is_ready(fleet, node) for node in fleet.allocators), 60)
    assert fleet.connect_api("a3").get_allocation(allocation.id).epoch == allocation.epoch


def test_previous_allocator_is_refused_after_the_upgrade():
    fleet = start_previous_fleet(2)
    upgrade_allocators(fleet, [])
    fleet.binary_directory = PREVIOUS_DIRECTORY
    restart_nodes(fleet, "a3")

    assert fleet.processes.pop("a3").wait(60) != 0
    assert "this program supports up to 1; upgrade it" in fleet.read_log("a3")
    fleet.binary_directory = BINARY_DIRECTORY
    fleet.start("a3")
    wait_until(lambda: is_ready(fleet, "a3"), 60)


def encode_field(number, value):
    """Returns a length-delimited protobuf field of less than 128 bytes."""
    return bytes([number << 3 | 2, len(value)]) + value


def send_heartbeat_of_0_2_0(fleet, allocator):
    """It has a switch ID and an incarnation, but no data address and no protocol version."""
    heartbeat = bytes([1 << 3, OLD_SWITCH_ID, 2 << 3 | 1]) + (7).to_bytes(8, "little")
    sender = f"{fleet.get_ip(f's{OLD_SWITCH_ID}')}:{NODE_PORT}"
    payload = encode_field(1, sender.encode()) + encode_field(3, heartbeat)
    key = bytes.fromhex((fleet.directory / "secrets/switch/datagram.key").read_text())
    ip = fleet.get_ip(allocator)
    prefix = f"capsule-node-1 {int(ipaddress.ip_address(ip))} {NODE_PORT} ".encode()
    mac = hashlib.blake2b(prefix + payload, key=key, digest_size=32).digest()
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.sendto(mac + payload, (ip, NODE_PORT))


def test_allocator_waits_while_a_switch_of_0_2_0_runs_and_can_be_downgraded():
    fleet = start_previous_fleet(1, allocator_count=1)
    allocation = create_filled_allocation(fleet.connect_api(), 1)
    fleet.binary_directory = BINARY_DIRECTORY
    restart_nodes(fleet, "a1")

    def has_logged_two_refusals():
        send_heartbeat_of_0_2_0(fleet, "a1")
        return fleet.read_log("a1").count(f"switch {OLD_SWITCH_ID} runs release 0.2.0") >= 2

    # The second refusal is logged 5 s after the first.
    wait_until(has_logged_two_refusals)
    assert UPGRADE_DOCUMENT in fleet.read_log("a1")
    assert "the store is ready" not in fleet.read_log_since_start("a1")

    fleet.kill("a1")
    fleet.binary_directory = PREVIOUS_DIRECTORY
    fleet.start("a1")
    wait_until(lambda: is_ready(fleet, "a1"), 60)
    assert fleet.connect_api().get_allocation(allocation.id).epoch == allocation.epoch


@pytest.mark.parametrize("is_abandoned", [False, True], ids=["returns", "abandoned"])
def test_allocators_wait_for_the_release_of_a_silent_switch(is_abandoned):
    fleet = start_previous_fleet(3)
    allocation = create_filled_allocation(fleet.connect_api(), 1 if is_abandoned else 3)
    fleet.kill(*fleet.allocators)
    fleet.partition(["s3"], fleet.allocators)
    fleet.binary_directory = BINARY_DIRECTORY
    fleet.start(*fleet.allocators)

    def is_upgraded():
        return "the store is ready" in fleet.read_log_since_start("a1")

    # The second warning is logged 5 s after the first.
    option = "--upgrade-without-switches 3`"
    wait_until(lambda: is_upgraded() or fleet.read_log("a1").count(option) >= 2, 60)
    check_promise(not is_upgraded(), "the store was upgraded while a switch was silent")
    assert option in json.dumps(fleet.try_cli("status"))
    if is_abandoned:
        fleet.terminate("a2")
        fleet.start("a2", arguments=["--upgrade-without-switches", 3])
    else:
        fleet.heal_partitions()
    wait_until(lambda: all(is_ready(fleet, node) for node in fleet.allocators), 60)
    assert read_contents(fleet.connect_api())[allocation.id][0] == allocation.epoch
