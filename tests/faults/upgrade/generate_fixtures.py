"""Writes release_VERSION/ with the processes of a release. No test run collects this file.

Usage: CAPSULE_BUILD=BUILD_OF_THE_RELEASE tests/faults/run tests/faults/upgrade/generate_fixtures.py

store.json has the keys of a fleet at rest, with base64 values. steps.json has every later
transaction that changed an allocation during a move, as the keys that differ from the step
before. A backup cannot be timed, so many allocations move at once until the backups hold each step.
"""

import base64
import functools
import itertools
import json
import random
import shutil
import subprocess
import threading
from pathlib import Path

from google.protobuf import descriptor_pb2, message_factory
from google.protobuf.json_format import MessageToDict
from harness import (
    INCREMENT,
    STAGE_COUNT,
    STAGE_WORDS,
    make_request_id,
    make_spec,
    run_in_background,
    start_fleet,
    wait_until,
)
from harness.control_api import PROTO_DIRECTORY
from harness.store import run_etcdctl, save_backup

import capsule

OUTPUT_DIRECTORY = Path(__file__).parent / f"release_{capsule.__version__}"
# Cell N has the switches 3N + 1 to 3N + 3. The allocations start on switch 1.
DESTINATION_SWITCH_IDS = (4, 2, 7, 1)
CONCURRENT_MOVE_COUNT = 8
BACKUP_HEADER_BYTES = len("capsule-backup\n") + 32


@functools.cache
def load_message_type(name):
    command = ["protoc", "--include_imports", "-o/dev/stdout", "capsule/ledger.proto"]
    encoding = subprocess.check_output(command, cwd=PROTO_DIRECTORY)
    files = descriptor_pb2.FileDescriptorSet.FromString(encoding).file
    return message_factory.GetMessages(list(files))[f"capsule.proto.{name}"]


def write_json(name, value):
    (OUTPUT_DIRECTORY / name).write_text(json.dumps(value, sort_keys=True) + "\n")


def read_store(fleet, revision=0):
    """Returns the newest revision, and the keys as of `revision`."""
    output = run_etcdctl(fleet, "a1", "get", "--prefix", "capsule/", f"--rev={revision}")
    values = {base64.b64decode(kv["key"]).decode(): kv.get("value", "") for kv in output["kvs"]}
    return output["header"]["revision"], values


def read_backup(path):
    backup = load_message_type("StoreBackup").FromString(path.read_bytes()[BACKUP_HEADER_BYTES:])
    return {entry.key.decode(): base64.b64encode(entry.value) for entry in backup.entries}


def list_move_states(values):
    """Returns the states that the moving allocations have."""
    records = [
        load_message_type("AllocationRecord").FromString(base64.b64decode(value))
        for key, value in values.items()
        if "/allocations/" in key
    ]
    states = {(record.HasField("move"), bool(record.revoked)) for record in records}
    return states - {(False, False)}


def create_services(fleet, profile):
    client = fleet.connect_client(profile)
    balancer = capsule.LoadBalancer(
        client.create_allocation(capsule.LoadBalancer.make_tables(20_000), name="balancer")
    )
    balancer.set_backend("127.0.0.1:9001", 1)
    balancer.set_backend("127.0.0.1:9002", 3)
    server = capsule.CacheServer()
    allocation = client.create_allocation(
        capsule.Cache.make_tables(20_000), name="cache", endpoints=[server.address]
    )
    server.serve(allocation, {b"key": b"value"})
    assert capsule.Cache(allocation, timeout=10).get("key") == b"value"
    server.close()
    return balancer.list_backends()


def create_tenants(fleet):
    """Returns the profile of the tenant "acme", which has no quota."""
    profile = fleet.create_tenant("acme", "--quota-words", 0)
    limited = fleet.create_tenant(
        "limited", "--quota-words", 100_000, "--max-rate", 5000, "--network", "127.0.0.0/8"
    )
    client = fleet.connect_client(limited)
    hits = client.create_allocation([capsule.Table(4, 1)], name="hits")
    for _ in range(100):
        assert capsule.Channel().call(hits, INCREMENT).ok
    fleet.connect_api(profile=fleet.create_tenant("suspended")).create_allocation(name="suspended")
    fleet.run_cli("tenant", "suspend", "suspended")
    fleet.create_tenant("deleted")
    fleet.run_cli("tenant", "delete", "deleted")
    return profile


def store_results(api):
    """Returns a resize whose result is stored, and which a later one has overwritten."""
    allocation = api.create_allocation(name="flows", ttl_s=3600, metadata=b"\0metadata")
    resize = {"allocation_id": allocation.id, "row_counts": [500], "request_id": make_request_id()}
    api.call("ResizeAllocation", **resize)
    api.call("ResizeAllocation", **resize | {"row_counts": [600], "request_id": make_request_id()})
    api.call(
        "UpdateAllocation",
        allocation_id=allocation.id,
        rotate_token=True,
        previous_token_ttl_ms=60_000,
    )
    api.call("DeleteAllocation", allocation_id=api.create_allocation(name="deleted").id)
    return resize


def record_move_steps(fleet, api, allocation_id):
    """Returns the move states that the steps have."""
    revision, previous = read_store(fleet)
    write_json("store.json", previous)
    steps, states = [], set()
    api.call("MoveAllocation", allocation_id=allocation_id, switch_id=DESTINATION_SWITCH_IDS[0])
    wait_until(lambda: not list_move_states(read_store(fleet)[1]))
    for step_revision in range(revision + 1, read_store(fleet)[0] + 1):
        values = read_store(fleet, step_revision)[1]
        changes = {
            key: values.get(key)
            for key in {*previous, *values}
            if values.get(key) != previous.get(key)
        }
        if any("/allocations/" in key for key in changes):
            steps.append({"name": f"move_{len(steps) + 1}", "changes": changes})
            states |= list_move_states(values)
            previous = values
    write_json("steps.json", steps)
    return states


def record_backups(fleet, api, allocation_ids, missing_states):
    is_finished = threading.Event()

    def move_repeatedly(allocation_id):
        while not is_finished.wait(random.uniform(0, 0.02)):
            switch_id = random.choice(DESTINATION_SWITCH_IDS)
            api.call("MoveAllocation", allocation_id=allocation_id, switch_id=switch_id)

    movers = [run_in_background(move_repeatedly, allocation_id) for allocation_id in allocation_ids]
    states_by_path = {}
    while not missing_states <= set().union(*states_by_path.values()):
        path = fleet.directory / f"{len(states_by_path)}.backup"
        save_backup(fleet, path)
        states_by_path[path] = list_move_states(read_backup(path))
    is_finished.set()
    for mover in movers:
        mover.result()
    numbers = itertools.count(1)
    while missing_states:
        path = max(states_by_path, key=lambda path: len(states_by_path[path] & missing_states))
        missing_states.difference_update(states_by_path[path])
        shutil.copyfile(path, OUTPUT_DIRECTORY / f"moving_{next(numbers)}.backup")


def test_generate_fixtures():
    OUTPUT_DIRECTORY.mkdir()
    fleet = start_fleet(9, 3, allocator_count=1)
    profile = create_tenants(fleet)
    operator, api = fleet.connect_api(), fleet.connect_api(profile=profile)
    ids = [
        api.create_allocation(name=f"moving{index}").id for index in range(CONCURRENT_MOVE_COUNT)
    ]
    backends = create_services(fleet, profile)
    resize = store_results(api)
    for allocation in api.list_allocations():
        api.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
    api.create_allocation(name="sharded", shard_count=2, racks={"allowed_racks": [5, 8]})
    elastic = [{"row_count": 128, "array_count": 1, "policy": "RESIZE_POLICY_OR"}]
    api.create_allocation(name="elastic", tables=elastic, max_word_count=4096, rack=8)
    api.create_allocation(STAGE_WORDS // 2, STAGE_COUNT, rack=2, name="blocker")
    growing = api.create_allocation(128, STAGE_COUNT, rack=2, name="growing")
    queue_options = {"queue_timeout_ms": 280_000, "timeout_s": 280}
    spec = make_spec(STAGE_WORDS, STAGE_COUNT, name="queued", racks={"allowed_racks": [2]})
    queued_calls = [
        api.start_call("CreateAllocation", spec=spec, **queue_options),
        api.start_call(
            "ResizeAllocation", allocation_id=growing.id, row_counts=[STAGE_WORDS], **queue_options
        ),
    ]
    wait_until(lambda: operator.count_queued_requests() == len(queued_calls))
    wait_until(lambda: operator.call("GetTenant", name="limited").usage.capsule_count == 100)

    convert = functools.partial(MessageToDict, preserving_proto_field_name=True)
    expected = convert(operator.call("ListAllocations")) | convert(operator.call("ListTenants"))
    save_backup(fleet, OUTPUT_DIRECTORY / "at_rest.backup")
    record_backups(fleet, api, ids, record_move_steps(fleet, api, ids[0]))
    assert not any(call.is_done() for call in queued_calls)
    write_json("expected.json", expected | {"resize": resize, "backends": backends})
    shutil.copyfile(profile, OUTPUT_DIRECTORY / "profile.toml")
    for path in (fleet.fleet_path, fleet.directory / "secrets/allocator/credential.key"):
        shutil.copyfile(path, OUTPUT_DIRECTORY / path.name)
