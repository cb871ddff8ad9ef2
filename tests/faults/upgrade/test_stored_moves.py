"""Stores and backups of earlier releases, with three cells at each step of a move, open whole.

generate_fixtures.py describes the files. Never regenerate them with another release.
"""

import base64
import json
import re
import shutil
import signal
from pathlib import Path

import pytest
from google.protobuf.json_format import MessageToDict
from harness import Fleet, wait_until
from harness.processes import is_stopped
from harness.store import RESTART_OVERRIDES, list_halt_reasons, run_etcdctl

import capsule

RELEASE_DIRECTORIES = sorted(Path(__file__).parent.glob("release_*"))
USAGE_FIELDS = ("capsule_count", "word_hours")
UNKNOWN_ORIGIN_GENERATION = "1"


def read_json(directory, name):
    return json.loads((directory / name).read_text())


def list_stores():
    """Yields the directory of each release with its keys at rest, and after each step."""
    for directory in RELEASE_DIRECTORIES:
        values = read_json(directory, "store.json")
        for step in [{"name": "at_rest", "changes": {}}, *read_json(directory, "steps.json")]:
            values = values | step["changes"]
            yield pytest.param(directory, values, id=f"{directory.name}-{step['name']}")


def list_backups():
    for directory in RELEASE_DIRECTORIES:
        for path in sorted(directory.glob("*.backup")):
            yield pytest.param(path, id=f"{directory.name}-{path.stem}")


def create_fleet(directory):
    """Has the stored fleet file and credential key, with new certificates. No node runs."""
    # The test binds the stored endpoints, whose ports the kernel could give to any other socket.
    specs = [entry["spec"] for entry in read_json(directory, "expected.json")["allocations"]]
    ports = {address.split(":")[1] for spec in specs for address in spec.get("endpoints", [])}
    Path("/proc/sys/net/ipv4/ip_local_reserved_ports").write_text(",".join(ports))
    fleet = Fleet(9, 3, allocator_count=1)
    fleet.write_fleet_file()
    shutil.copyfile(directory / "fleet.toml", fleet.fleet_path)
    shutil.copyfile(
        directory / "credential.key", fleet.directory / "secrets/allocator/credential.key"
    )
    return fleet


def replace_store(fleet, values):
    fleet.start("a1")
    fleet.wait_for_leader()
    # Its etcd keeps running.
    fleet.processes["a1"].send_signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(fleet.processes["a1"]))
    assert run_etcdctl(fleet, "a1", "del", "--prefix", "capsule/")
    puts = ""
    for key, value in values.items():
        escaped_value = "".join(f"\\x{byte:02x}" for byte in base64.b64decode(value))
        puts += f'put {key} "{escaped_value}"\n'
    assert run_etcdctl(fleet, "a1", "txn", input=f"\n{puts}\n\n".encode())
    fleet.kill("a1")


def write_tenant_profile(fleet, directory):
    pattern = re.compile(r"ca_certificate = .*")
    certificate_line = pattern.search(Path(fleet.profile).read_text())[0]
    path = Path(fleet.make_profile_path())
    path.touch(0o600)
    path.write_text(
        pattern.sub(lambda _: certificate_line, (directory / "profile.toml").read_text())
    )
    return str(path)


def call_as_dictionary(api, method):
    return MessageToDict(api.call(method), preserving_proto_field_name=True)


def assert_contains(actual, expected, rising_fields=()):
    for name, value in expected.items():
        if name in rising_fields:
            assert float(actual[name]) >= float(value), name
        elif isinstance(value, dict):
            assert_contains(actual.get(name, {}), value, rising_fields)
        else:
            assert actual[name] == value, name


def check_records(fleet, directory, is_recovered):
    stored = read_json(directory, "expected.json")
    operator = fleet.connect_api()

    def list_replaced_allocations():
        if not operator.try_call("ListAllocations").ok:
            return None
        entries = call_as_dictionary(operator, "ListAllocations")["allocations"]
        return (
            all(
                one["epoch"] > 1 and operator.get_state(int(one["id"])) == "SERVING"
                for one in entries
            )
            and entries
        )

    allocations = wait_until(list_replaced_allocations, 60)
    for actual, expected in zip(allocations, stored["allocations"], strict=True):
        assert_contains(actual, {name: expected[name] for name in ("id", "tenant", "tenant_id")})
        if is_recovered and expected["spec"].pop("origin_socket_id", None):
            expected["spec"]["origin_generation"] = UNKNOWN_ORIGIN_GENERATION
        assert_contains(actual["spec"], expected["spec"], ["metadata_version"])
    tenants = call_as_dictionary(operator, "ListTenants")["tenants"]
    for actual, expected in zip(tenants, stored["tenants"], strict=True):
        assert_contains(actual, expected, USAGE_FIELDS)


def check_use(fleet, directory, has_results):
    """The tenant's stored credential can repeat its resize, use its services and move them."""
    stored = read_json(directory, "expected.json")
    profile = write_tenant_profile(fleet, directory)
    api = fleet.connect_api(profile=profile)
    repeat = api.try_call("ResizeAllocation", **stored["resize"])
    if has_results or repeat.code != "UNKNOWN":
        assert repeat.get_value().allocation.spec.tables[0].row_count == 500
    allocations = {entry.spec.name: entry for entry in api.list_allocations()}
    assert allocations["flows"].spec.tables[0].row_count == 600

    client = fleet.connect_client(profile)
    balancer = capsule.LoadBalancer(client.open_allocation(allocations["balancer"].id), timeout=20)
    assert balancer.list_backends() == stored["backends"]
    cache = client.open_allocation(allocations["cache"].id)
    server = capsule.CacheServer(allocations["cache"].spec.endpoints[0])
    server.serve(cache, {b"key": b"new value"})
    assert capsule.Cache(cache, timeout=20).get("key") == b"new value"
    server.close()
    for name, allocation in allocations.items():
        for switch_id in (5, 8, 2) if name.startswith("moving") else ():
            api.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)
    fleet.run_cli("verify")


@pytest.mark.parametrize(("directory", "values"), list(list_stores()))
def test_store(directory, values):
    fleet = create_fleet(directory)
    replace_store(fleet, {key: value for key, value in values.items() if value is not None})
    fleet.start("a1", *fleet.switches)
    fleet.wait_until_ready()
    check_records(fleet, directory, is_recovered=False)
    check_use(fleet, directory, has_results=True)


@pytest.mark.parametrize("path", list(list_backups()))
def test_backup(path):
    fleet = create_fleet(path.parent)
    fleet.start("a1", arguments=["--restore", path])
    fleet.start(*fleet.switches)
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    fleet.run_cli("recover", "--keep-credentials", *RESTART_OVERRIDES, timeout_s=60)
    check_records(fleet, path.parent, is_recovered=True)
    check_use(fleet, path.parent, has_results=False)
