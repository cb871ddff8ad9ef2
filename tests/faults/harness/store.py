"""The operator's procedures for the store: backup, restore and the replacement of an allocator."""

import json
import os
import re
import shutil
import signal
import subprocess

import grpc
from google.protobuf.wrappers_pb2 import BytesValue

from harness.processes import is_stopped, list_process_tree, poll_until, wait_until

ETCD_CLIENT_PORT = 7403
ETCD_PEER_PORT = 7404
MEMBER_SOCKET_NAME = "etcd-socket:0"


# For a recovery after every switch has restarted.
RESTART_OVERRIDES = ("--accept-lost-tenant-changes", "--confirm-clock")


def list_announced_holders(fleet):
    """Returns the IDs in each announcement of any leader as a string, the oldest first."""
    paths = fleet.directory.glob("a*.log")
    lines = sorted(line for path in paths for line in path.read_text().splitlines())
    return re.findall(r"the switches (.*) hold the tenant changes", "\n".join(lines))


def poll_for_tenant_log_holders(fleet, expected_ids):
    """Returns whether `expected_ids` come to be the last holders that a leader has announced."""
    expected = [", ".join(map(str, expected_ids))]
    return poll_until(lambda: list_announced_holders(fleet)[-1:] == expected, 10)


def try_backup(fleet, name="ledger.backup"):
    return fleet.run_program("capsule-allocator", "--fleet", fleet.fleet_path, "--backup", name)


def save_backup(fleet, name="ledger.backup"):
    result = try_backup(fleet, name)
    assert result.returncode == 0, result.stderr


def list_halt_reasons(fleet):
    """Has an empty string for each cell that is not halted."""
    return [cell["halt_reason"] for cell in fleet.list_cells()]


def replace_disk(fleet, node, source_name=None):
    """Gives a stopped allocator the directory `source_name` of the fleet, or an empty one."""
    shutil.rmtree(fleet.directory / node)
    if source_name:
        (fleet.directory / source_name).rename(fleet.directory / node)


def copy_running_disks(fleet):
    """Copies each allocator's directory to NODE.old. Only a temporary file may vanish meanwhile."""
    for node in fleet.allocators:
        command = [
            "env",
            "LC_ALL=C",
            "cp",
            "-a",
            "--sparse=always",
            fleet.directory / node,
            f"{node}.old",
        ]
        result = subprocess.run(command, stderr=subprocess.PIPE, text=True, check=False)
        is_temporary = re.fullmatch(r"(cp: .*\.\w{6}'.*No such file.*\n)+", result.stderr)
        assert result.returncode == 0 or is_temporary, result.stderr


def copy_disk(fleet, node, name):
    fleet.pause(node)
    wait_until(lambda: is_stopped(fleet.processes[node]), interval_s=0.001)
    shutil.copytree(fleet.directory / node / "etcd", fleet.directory / name / "etcd")
    fleet.resume(node)


def roll_back_members(fleet):
    """Restarts each etcd member on the copy in NODE.old. The allocators keep their state."""
    fleet.pause(*fleet.allocators)
    for node in fleet.allocators:
        for pid in list_process_tree(fleet.processes[node].pid)[1:]:
            os.kill(pid, signal.SIGKILL)
        (fleet.directory / node / "etcd").rename(fleet.directory / f"{node}.newer")
        (fleet.directory / f"{node}.old" / "etcd").rename(fleet.directory / node / "etcd")
    fleet.resume(*fleet.allocators)


def move_disks_aside(fleet):
    """Kills the running allocators. The directory of each becomes NODE.aside."""
    fleet.kill(*(node for node in fleet.allocators if node in fleet.processes))
    for node in fleet.allocators:
        shutil.rmtree(fleet.directory / f"{node}.aside", ignore_errors=True)
        (fleet.directory / node).rename(fleet.directory / f"{node}.aside")


def restore_backup(fleet, name="ledger.backup"):
    move_disks_aside(fleet)
    fleet.start(*fleet.allocators, arguments=["--restore", name])
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)


def is_ready(fleet, node):
    return fleet.fetch_http(node, "/readyz")[0] == 200


def is_member_up(fleet, node):
    return "capsule_store_member_up 1" in fleet.fetch_http(node, "/metrics")[1]


def wait_for_members(fleet, *nodes):
    wait_until(lambda: all(is_member_up(fleet, node) for node in nodes or fleet.allocators), 60)


def run_etcdctl(fleet, node, *arguments, input=None):
    """Returns the JSON output of a call to the member of `node`, or None if it fails."""
    command = ["etcdctl", f"--endpoints=unix://{MEMBER_SOCKET_NAME}", "--write-out=json"]
    result = subprocess.run(
        [*command, *map(str, arguments)],
        cwd=fleet.directory / node,
        input=input,
        stdout=subprocess.PIPE,
    )
    return None if result.returncode else json.loads(result.stdout)


def wait_for_etcd_leader(fleet):
    """Returns the allocator whose member leads. It need not be the leader of the ledger."""

    def is_etcd_leader(node):
        if not (endpoints := run_etcdctl(fleet, node, "endpoint", "status")):
            return False
        status = endpoints[0]["Status"]
        return status.get("leader") == status["header"]["member_id"]

    return wait_until(lambda: next(filter(is_etcd_leader, fleet.allocators), None))


def call_member(fleet, node, method, request, call_count=1):
    """Sends the encoded `request` concurrently. Returns the number of calls that succeeded."""
    target = f"unix:{fleet.directory / node / MEMBER_SOCKET_NAME}"
    with grpc.insecure_channel(target) as channel:
        stub = channel.unary_unary(f"/etcdserverpb.{method}")
        calls = [stub.future(request, 10) for _ in range(call_count)]
        return sum(call.exception() is None for call in calls)


def append_log_entries(fleet, node, entry_count, entry_bytes=1):
    """Lengthens the Raft log with deletions of a key that does not exist."""
    # DeleteRangeRequest.key has the field number and type of BytesValue.value.
    request = BytesValue(value=b"x" * entry_bytes).SerializeToString()
    batch_size = max(1, 500 // entry_bytes)
    while entry_count > 0:
        entry_count -= call_member(fleet, node, "KV/DeleteRange", request, batch_size)


def restart_allocators_in_turn(fleet, *nodes):
    for node in nodes or fleet.allocators:
        wait_for_members(fleet)
        fleet.terminate(node)
        fleet.start(node)
    wait_for_members(fleet)


def list_allocations(fleet):
    """Returns the allocations by name, or none if the list fails."""
    output = fleet.try_cli("alloc", "list", timeout_s=2)
    return {entry["name"]: entry for entry in output.get("allocations", [])}


def poll_for_allocations(fleet, names):
    """Returns whether exactly the allocations `names` come to serve."""

    def get_states():
        return {name: entry["state"] for name, entry in list_allocations(fleet).items()}

    return poll_until(lambda: get_states() == dict.fromkeys(names, "serving"), 40, 0.2)
