"""The former host of a replaced allocator cannot take its successor's membership."""

import shutil

from harness import (
    BINARY_DIRECTORY,
    check_promise,
    known_bug,
    poll_until,
    start_fleet,
    start_process,
)
from harness.store import is_member_up, replace_disk, wait_for_members


@known_bug("B825", is_deterministic=False)
def test_former_host_exits_while_its_successor_is_stopped():
    fleet = start_fleet(1)
    former_fleet_path = shutil.copy(fleet.fleet_path, fleet.directory / "former.toml")
    fleet.kill("a1")
    replace_disk(fleet, "a1")
    fleet.ips["a1"] = "127.77.1.9"
    fleet.write_fleet_file()
    fleet.start("a1")
    wait_for_members(fleet)
    fleet.terminate("a1")

    options = ["--fleet", former_fleet_path, "--id", 1, "--data-directory", "former"]
    with open(fleet.directory / "former.log", "w") as log:
        former_host = start_process(BINARY_DIRECTORY / "capsule-allocator", *options, stderr=log)

    check_promise(poll_until(former_host.poll, 8), "the former host still runs after 8 s")
    fleet.start("a1")
    successor = fleet.processes["a1"]
    poll_until(lambda: successor.poll() is not None or is_member_up(fleet, "a1"), 30)
    check_promise(is_member_up(fleet, "a1"), f"no successor: {fleet.read_log('a1')[-200:]}")
