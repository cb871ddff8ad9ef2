"""Commands lose nothing to a timeout, a redirection, a hangup or an ambiguous argument."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from harness import (
    BINARY_DIRECTORY,
    INCREMENT,
    Fleet,
    add_filter_rules,
    check_promise,
    poll_until,
    start_fleet,
    start_process,
)

import capsule


def test_snapshot_with_clear_can_be_repeated_after_a_timeout():
    fleet = start_fleet(3)
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(4096)], name="counts")
    words = [1 << 60] * 4096
    client.load_memory(allocation, [words])
    add_filter_rules(f"ip saddr {fleet.ip_prefix}.2.0/24 ip protocol tcp ip length > 8000 drop")
    command = ["alloc", "snapshot", "counts", "--clear"]
    message = fleet.try_cli(*command, timeout_s=3)["error"]["message"]
    fleet.heal_partitions()

    advice = re.search(r"--request-id \S+", message)
    check_promise(advice, f"the error has no request ID: {message}")
    assert fleet.run_cli(*command, *advice[0].split())["arrays"] == [words]
    request_id = advice[0].split()[1]
    snapshot = client.take_snapshot(allocation, clear=True, request_id=request_id)
    assert list(snapshot.arrays[0]) == words


@pytest.mark.parametrize("output", ["-o disk/counts", ">disk/counts"])
def test_snapshot_clears_nothing_if_the_disk_is_too_full(output):
    fleet = start_fleet(1)
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(65536)], name="counts")
    words = [1 << 60] * 65536
    client.load_memory(allocation, [words])
    script = (
        "mkdir disk && mount -t tmpfs -o size=1m tmpfs disk && TMPDIR=disk "
        f"{BINARY_DIRECTORY}/capsule --profile {fleet.profile} "
        f"alloc snapshot counts --clear {output}"
    )
    result = subprocess.run(["unshare", "-m", "sh", "-c", script], capture_output=True, text=True)
    check_promise(list(client.take_snapshot(allocation).arrays[0]) == words, result.stderr)
    assert "nothing was cleared" in result.stderr


def test_snapshot_with_clear_goes_to_a_file_system_without_a_size():
    fleet = start_fleet(1)
    fleet.connect_client().create_allocation([capsule.Table(1)], name="counts")
    command = [BINARY_DIRECTORY / "capsule", "--profile", fleet.profile, "alloc", "snapshot"]
    descriptor = os.memfd_create("snapshot")
    subprocess.run([*command, "counts", "--clear"], stdout=descriptor, check=True)
    assert json.loads(os.pread(descriptor, 4096, 0))["arrays"] == [[0]]


def test_empty_grace_period_rotates_no_token():
    fleet = start_fleet(1)
    fleet.connect_client().create_allocation([capsule.Table(1)], name="counts")
    command = ["alloc", "update", "counts", "--rotate-token", "--previous-token-ttl", ""]
    result = fleet.run_program("capsule", "--profile", fleet.profile, *command)
    check_promise(result.returncode == 2 and "empty" in result.stderr, f"it returned {result}")


def test_snapshot_that_no_file_took_can_be_fetched_again():
    fleet = start_fleet(1)
    client = fleet.connect_client()
    client.load_memory(client.create_allocation([capsule.Table(1)], name="counts"), [[7]])
    command = ["alloc", "snapshot", "counts", "--clear"]
    program = ["prlimit", "--fsize=0", BINARY_DIRECTORY / "capsule", "--profile", fleet.profile]
    result = subprocess.run([*program, *command, "-o", "counts"], capture_output=True, text=True)
    advice = re.search(r"--request-id \S+", result.stderr)
    check_promise(advice, f"the error has no request ID: {result}")
    assert fleet.run_cli(*command, *advice[0].split())["arrays"] == [[7]]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_interrupted_snapshot_with_clear_is_saved(signal_number):
    fleet = start_fleet(1)
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(1)], name="counts")
    client.load_memory(allocation, [[7]])
    # The command waits for a reader of this pipe, after the clear.
    os.mkfifo("pipe")
    program = [BINARY_DIRECTORY / "capsule", "--profile", fleet.profile]
    command = start_process(*program, "alloc", "snapshot", "counts", "--clear", "-o", "pipe")
    assert poll_until(lambda: client.take_snapshot(allocation).arrays[0][0] == 0, 30)
    command.send_signal(signal_number)
    reader = os.open("pipe", os.O_RDONLY | os.O_NONBLOCK)
    check_promise(command.wait(30) == 0, "the signal ended the command")
    assert json.loads(os.read(reader, 4096))["arrays"] == [[7]]


def test_export_of_profiles_replaces_no_fleet_file():
    fleet = start_fleet(1)
    fleet.create_tenant(fleet.fleet_path.stem)
    text = fleet.fleet_path.read_text()
    result = fleet.try_cli("tenant", "export-profiles", fleet.fleet_path.parent)
    check_promise(fleet.fleet_path.read_text() == text, "the fleet file was replaced")
    assert "is no profile" in result["error"]["message"]
    for _ in range(2):
        fleet.run_cli("tenant", "export-profiles", "profiles")


def test_unanswered_tenant_deletion_prints_the_usage():
    fleet = start_fleet(1)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    allocation = client.create_allocation([capsule.Table(1)])
    capsule.Channel(timeout=10).call_many(allocation, INCREMENT, [()] * 1234)
    client.delete_allocation(allocation)
    command = [BINARY_DIRECTORY / "capsule", "--profile", fleet.profile, "--json", "--timeout", 3]
    deletion = start_process(
        *command, "tenant", "delete", "acme", stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    first_line = deletion.stderr.readline()
    fleet.kill(*fleet.allocators)
    check_promise("1234" in first_line, "the usage was not printed before the deletion")
    check_promise("1234" in deletion.stdout.read(), "neither a result nor an error has the usage")


def test_repeated_clear_does_not_run_in_a_new_epoch():
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation([capsule.Table(1)], name="counts")
    command = [
        "alloc",
        "clear",
        "counts",
        "--request-id",
        fleet.run_cli("request-id")["request_id"],
    ]
    fleet.run_cli(*command)
    fleet.kill("s1")
    fleet.start("s1")
    assert poll_until(lambda: (allocation.info.epoch, allocation.info.state) == (2, "serving"), 30)
    check_promise("error" in fleet.try_cli(*command), "the clear ran again")
    assert fleet.try_cli(*command, "--epoch", 1)["error"]["code"] == "data_loss"


def test_snapshots_to_standard_output_are_appended_without_a_summary():
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation([capsule.Table(1)], name="counts")
    command = [BINARY_DIRECTORY / "capsule", "--profile", fleet.profile, "alloc", "snapshot"]
    for _ in range(3):
        capsule.Channel(timeout=10).call(allocation, INCREMENT)
        with open("log", "a") as log:
            subprocess.run(
                [*command, "counts", "--clear", "-o", "/dev/stdout"], stdout=log, check=True
            )
    lines = Path("log").read_text().splitlines()
    check_promise(len(lines) == 3, f"the file has {lines}")
    assert [json.loads(line)["arrays"] for line in lines] == [[[1]]] * 3


def test_backup_to_standard_output_can_be_restored():
    fleet = start_fleet(1)
    fleet.create_tenant("acme")
    command = [BINARY_DIRECTORY / "capsule-allocator", "--fleet", fleet.fleet_path]
    backup = subprocess.check_output([*command, "--backup", "/dev/stdout"])
    check_promise(b"Saved" not in backup, "the summary follows the backup")
    (fleet.directory / "backup").write_bytes(backup)
    fleet.kill(*fleet.allocators)
    subprocess.run(["rm", "-r", *fleet.allocators], cwd=fleet.directory, check=True)
    fleet.start(*fleet.allocators, arguments=["--restore", "backup"])
    assert poll_until(lambda: "error" not in fleet.try_cli("recover"), 60)
    assert fleet.run_cli("tenant", "show", "acme")["name"] == "acme"


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGPIPE])
def test_fleet_run_under_nohup_survives_its_terminal_and_its_reader(signal_number):
    fleet = Fleet(1, allocator_count=1)
    fleet.write_fleet_file()
    fleet.start("a1")
    command = [BINARY_DIRECTORY / "capsule", "fleet", "run", fleet.fleet_path]
    launcher = start_process("nohup", *command, "--host", fleet.get_ip("s1"))
    fleet.wait_until_ready()
    launcher.send_signal(signal_number)
    check_promise(not poll_until(lambda: launcher.poll() is not None, 3), "the fleet has stopped")
    launcher.terminate()
    assert launcher.wait(30) == 0


def test_renewal_creates_no_second_credential_key():
    fleet = Fleet(1)
    fleet.write_fleet_file()
    directory = fleet.directory / "secrets" / "allocator"
    directory.rename("copy")
    result = fleet.run_program("capsule", "fleet", "init", fleet.fleet_path)
    check_promise("credential.key is missing" in result.stderr, f"fleet init returned {result}")
    Path("copy").rename(directory)
    fleet.write_fleet_file()


def test_operators_name_that_is_the_id_of_another_tenants_allocation_is_refused():
    fleet = start_fleet(1, allocator_count=1)
    profile = fleet.create_tenant("acme")
    other_id = fleet.run_cli("alloc", "create", "orders", profile=profile)["id"]
    fleet.run_cli("alloc", "create", other_id)

    error = str(fleet.try_cli("alloc", "delete", other_id).get("error"))

    check_promise("and the name of another" in error, f"the error is {error}")
    assert fleet.run_cli("alloc", "show", f"0x{other_id}")["name"] == "orders"


def test_allocation_id_names_no_allocation_of_another_tenant():
    fleet = start_fleet(1)
    owner, other = (fleet.connect_api("a1", fleet.create_tenant(n)) for n in ("owner", "other"))
    id_text = f"{owner.create_allocation().id:016x}"
    result = fleet.try_cli("alloc", "delete", id_text, "--tenant", "other")
    check_promise("error" in result, "--tenant was ignored")
    other.create_allocation(name=id_text)
    fleet.run_cli("alloc", "delete", id_text)
    check_promise(
        "error" in fleet.try_cli("alloc", "delete", id_text), "an ID was taken for a name"
    )
    fleet.run_cli("alloc", "delete", id_text, "--tenant", "other")
