"""The operator's procedures for the store: backup, restore and the replacement of an allocator."""

import shutil

from harness.processes import poll_until, wait_until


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


def copy_disk(fleet, node, name):
    fleet.pause(node)
    shutil.copytree(fleet.directory / node / "etcd", fleet.directory / name / "etcd")
    fleet.resume(node)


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
