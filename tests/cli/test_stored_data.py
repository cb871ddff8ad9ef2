"""Data that commits b6c482b (version_1/) and f9d3b18 (version_2/) wrote opens whole.

Each holds the files of a throwaway cluster, its etcd keys with base64 values (store.json),
and what that commit's CLI printed about it (expected.json). Never regenerate them.
"""

import base64
import json
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest
from cli_runner import wait_until

# A restart of the switches replaces these.
PLACEMENT_FIELDS = {"epoch", "version", "revision", "switch_id", "rack", "switch_address"}
VOLATILE_FIELDS = {"loss_reason", "counters", "packets_per_s"}


@pytest.fixture(params=["version_1", "version_2"])
def fixtures(request):
    return Path(__file__).parent / request.param


def read_expected(fixtures, name):
    return json.loads((fixtures / "expected.json").read_text())[name]


def copy_private_file(path, directory):
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    Path(shutil.copy(path, directory)).chmod(0o600)


@pytest.fixture
def stored_fleet(cli, fixtures):
    """The stored fleet file, credential key and tenant profile, with new certificates."""
    copy_private_file(fixtures / "fleet.toml", cli.directory / ".capsule")
    (cli.directory / ".capsule/launcher.lock").touch()
    cli.run("fleet init .capsule/fleet.toml")
    copy_private_file(fixtures / "credential.key", cli.directory / ".capsule/secrets/allocator")
    copy_private_file(fixtures / "profile.toml", cli.directory)
    pattern = re.compile(r"ca_certificate = .*")
    certificate_line = pattern.search(cli.profile_path.read_text())[0]
    profile = cli.directory / "profile.toml"
    profile.write_text(pattern.sub(lambda _: certificate_line, profile.read_text()))
    return cli


def assert_fields_match(actual, expected, ignored_fields=frozenset()):
    fields = expected.keys() - ignored_fields
    assert {name: actual[name] for name in fields} == {name: expected[name] for name in fields}


def check_records(cli, fixtures):
    def list_allocations():
        return sorted(cli.run_json("alloc list")["allocations"], key=lambda entry: entry["id"])

    wait_until(lambda: all(entry["state"] == "serving" for entry in list_allocations()))
    for actual, expected in zip(
        list_allocations(), read_expected(fixtures, "allocations"), strict=True
    ):
        assert_fields_match(actual, expected, PLACEMENT_FIELDS | VOLATILE_FIELDS)
    tenants = cli.run_json("tenant list")["tenants"]
    for actual, expected in zip(tenants, read_expected(fixtures, "tenants"), strict=True):
        assert_fields_match(actual, expected)

    command = "--profile profile.toml alloc"
    # A later resize has overwritten this one, which must not run again.
    error = cli.run_failing(f"{command} resize flows --rows 500,100 --request-id resize-flows")
    assert "not a version 7 UUID" in error
    assert cli.run_json(f"{command} show flows")["tables"][0]["row_count"] == 600
    cli.run(f"{command} load hits {fixtures / 'snapshot.json'}")
    assert cli.run_json(f"{command} snapshot hits")["arrays"] == [[0, 7, 0, 0], [0, 0, 0, 0]]
    cli.run("verify")


def test_store_contents(stored_fleet, fixtures):
    cli = stored_fleet
    puts = ""
    for key, value in json.loads((fixtures / "store.json").read_text()).items():
        escaped_value = "".join(f"\\x{byte:02x}" for byte in base64.b64decode(value))
        puts += f'put {key} "{escaped_value}"\n'
    allocator = tomllib.loads((fixtures / "fleet.toml").read_text())["allocators"][0]
    endpoint = f"https://{allocator['host']}:{allocator['port'] + 3}"
    options = f"--endpoints {endpoint} --cacert etcd-ca.pem --cert etcd.pem --key etcd.key"
    with cli.start_cluster():
        cli.run("fault kill switch:all")
        subprocess.run(
            ["etcdctl", *options.split(), "txn"],
            input=f"\n{puts}\n\n".encode(),
            cwd=cli.directory / ".capsule/secrets/allocator",
            check=True,
        )
    with cli.start_cluster():
        check_records(cli, fixtures)


def test_backup(stored_fleet, fixtures):
    cli = stored_fleet
    with cli.start_cluster(f"--allocator-argument=--restore={fixtures / 'ledger.backup'}"):
        cli.run("recover --keep-credentials --accept-lost-tenant-changes --confirm-clock")
        check_records(cli, fixtures)


def test_backup_with_new_credentials(stored_fleet, fixtures):
    cli = stored_fleet
    with cli.start_cluster(f"--allocator-argument=--restore={fixtures / 'ledger.backup'}"):
        cli.run("recover --accept-lost-tenant-changes --confirm-clock")
        assert "unauthenticated" in cli.run_failing("--profile profile.toml alloc list")
        tenant_id = cli.run_json("tenant create ../outside")["id"]
        profiles = cli.run_json("tenant export-profiles profiles")["profiles"]
        expected = {
            entry["name"]: f"profiles/{entry['name']}.toml"
            for entry in read_expected(fixtures, "tenants")
        }
        assert profiles == expected | {"../outside": f"profiles/_{tenant_id}.toml"}
        for path in profiles.values():
            cli.run(f"--profile {path} alloc list")
