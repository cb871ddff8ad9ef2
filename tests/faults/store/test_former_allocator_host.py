"""The former host of a replaced allocator cannot take its successor's membership."""

import shutil

import pytest
from harness import BINARY_DIRECTORY, check_promise, poll_until, start_fleet, start_process
from harness.store import (
    is_member_up,
    replace_disk,
    restore_backup,
    save_backup,
    wait_for_members,
)


def replace_first_allocator(fleet):
    shutil.copy(fleet.fleet_path, fleet.directory / "former.toml")
    fleet.kill("a1")
    replace_disk(fleet, "a1")
    fleet.ips["a1"] = "127.77.1.9"
    fleet.write_fleet_file()
    fleet.start("a1")
    wait_for_members(fleet)


def check_former_host_exits(fleet):
    options = ["--fleet", fleet.directory / "former.toml", "--id", 1, "--data-directory", "former"]
    with open(fleet.directory / "former.log", "w") as log:
        former_host = start_process(BINARY_DIRECTORY / "capsule-allocator", *options, stderr=log)
    check_promise(poll_until(former_host.poll, 8), "the former host still runs after 8 s")
    assert "was replaced by the host at https://127.77.1.9" in fleet.read_log("former")


def test_former_host_exits_while_its_successor_is_stopped():
    fleet = start_fleet(1)
    replace_first_allocator(fleet)
    fleet.terminate("a1")

    check_former_host_exits(fleet)

    fleet.start("a1")
    successor = fleet.processes["a1"]
    poll_until(lambda: successor.poll() is not None or is_member_up(fleet, "a1"), 30)
    check_promise(is_member_up(fleet, "a1"), f"no successor: {fleet.read_log('a1')[-200:]}")


@pytest.mark.parametrize("backup_name", ["before.backup", "after.backup"])
def test_former_host_exits_after_a_restore(backup_name):
    fleet = start_fleet(1)
    save_backup(fleet, "before.backup")
    replace_first_allocator(fleet)
    save_backup(fleet, "after.backup")
    restore_backup(fleet, backup_name)
    wait_for_members(fleet)

    check_former_host_exits(fleet)


def test_operator_moves_an_allocator_back_to_its_former_host():
    fleet = start_fleet(1)
    replace_first_allocator(fleet)
    fleet.kill("a1")
    replace_disk(fleet, "a1")
    del fleet.ips["a1"]
    fleet.write_fleet_file()

    fleet.start("a1", arguments=["--replace-successor"])
    wait_for_members(fleet)

    fleet.terminate("a1")
    fleet.start("a1")
    wait_for_members(fleet)
