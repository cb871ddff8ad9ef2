"""Data that commit b6c482b wrote opens whole.

version_1/ holds the files of a throwaway cluster, its etcd keys with base64 values (store.json),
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

FIXTURES = Path(__file__).parent / "version_1"
EXPECTED = json.loads((FIXTURES / "expected.json").read_text())
# A restart of the switches replaces these.
PLACEMENT_FIELDS = {"epoch", "version", "revision", "switch_id", "rack", "switch_address"}
VOLATILE_FIELDS = {"loss_reason", "counters", "packets_per_s"}


def copy_private_file(name, directory):
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    Path(shutil.copy(FIXTURES / name, directory)).chmod(0o600)


@pytest.fixture
def stored_fleet(cli):
    """The stored fleet file, credential key and tenant profile, with new certificates."""
    copy_private_file("fleet.toml", cli.directory / ".capsule")
    (cli.directory / ".capsule/launcher.lock").touch()
    cli.run("fleet init .capsule/fleet.toml")
    copy_private_file("credential.key", cli.directory / ".capsule/secrets/allocator")
    copy_private_file("profile.toml", cli.directory)
    pattern = re.compile(r"ca_certificate = .*")
    certificate_line = pattern.search(cli.profile_path.read_text())[0]
    profile = cli.directory / "profile.toml"
    profile.write_text(pattern.sub(lambda _: certificate_line, profile.read_text()))
    return cli


def assert_fields_match(actual, expected, ignored_fields=frozenset()):
    fields = expected.keys() - ignored_fields
    assert {name: actual[name] for name in fields} == {name: expected[name] for name in fields}


def check_records(cli):
    def list_allocations():
        return sorted(cli.run_json("alloc list")["allocations"], key=lambda entry: entry["id"])

    wait_until(lambda: all(entry["state"] == "serving" for entry in list_allocations()))
    for actual, expected in zip(list_allocations(), EXPECTED["allocations"], strict=True):
        assert_fields_match(actual, expected, PLACEMENT_FIELDS | VOLATILE_FIELDS)
    tenants = cli.run_json("tenant list")["tenants"]
    for actual, expected in zip(tenants, EXPECTED["tenants"], strict=True):
        assert_fields_match(actual, expected)

    command = "--profile profile.toml alloc"
    # A later resize has overwritten this one, which must not run again.
    result = cli.run_json(f"{command} resize flows --rows 500,100 --request-id resize-flows")
    assert_fields_match(result, EXPECTED["resize"], VOLATILE_FIELDS)
    assert cli.run_json(f"{command} show flows")["tables"][0]["row_count"] == 600
    cli.run(f"{command} load hits {FIXTURES / 'snapshot.json'}")
    assert cli.run_json(f"{command} snapshot hits")["arrays"] == [[0, 7, 0, 0], [0, 0, 0, 0]]
    cli.run("verify")


def test_store_contents(stored_fleet):
    cli = stored_fleet
    puts = ""
    for key, value in json.loads((FIXTURES / "store.json").read_text()).items():
        escaped_value = "".join(f"\\x{byte:02x}" for byte in base64.b64decode(value))
        puts += f'put {key} "{escaped_value}"\n'
    allocator = tomllib.loads((FIXTURES / "fleet.toml").read_text())["allocators"][0]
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
        check_records(cli)


def test_backup(stored_fleet):
    cli = stored_fleet
    with cli.start_cluster(f"--allocator-argument=--restore={FIXTURES / 'ledger.backup'}"):
        cli.run("recover --keep-credentials")
        check_records(cli)


def test_backup_with_new_credentials(stored_fleet):
    cli = stored_fleet
    with cli.start_cluster(f"--allocator-argument=--restore={FIXTURES / 'ledger.backup'}"):
        cli.run("recover")
        assert "unauthenticated" in cli.run_failing("--profile profile.toml alloc list")
        tenant_id = cli.run_json("tenant create ../outside")["id"]
        profiles = cli.run_json("tenant export-profiles profiles")["profiles"]
        expected = {
            entry["name"]: f"profiles/{entry['name']}.toml" for entry in EXPECTED["tenants"]
        }
        assert profiles == expected | {"../outside": f"profiles/_{tenant_id}.toml"}
        for path in profiles.values():
            cli.run(f"--profile {path} alloc list")
