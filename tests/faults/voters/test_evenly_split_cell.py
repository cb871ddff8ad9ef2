"""One half of a cell acknowledges no change whose loss the other half could confirm."""

import shutil
import subprocess
import time

import pytest
from harness import check_promise, start_fleet
from harness.network import add_nft_rules
from harness.store import copy_running_disks


@pytest.mark.parametrize("restarts_during_split", [False, True])
def test_earlier_restart_of_a_switch_lets_no_rollback_be_served(restarts_during_split):
    fleet = start_fleet()
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    fleet.kill("s2")
    fleet.start("s2")
    time.sleep(5)
    fleet.wait_until_ready()
    allocation = api.create_allocation(rack=1)
    # The voters become 2, 3 and 4.
    fleet.pause("s1")
    time.sleep(4)
    fleet.partition(["s3", "s4"])
    time.sleep(0.5)
    copy_running_disks(fleet)
    if restarts_during_split:
        fleet.kill("s1")
        fleet.start("s1")
    else:
        fleet.resume("s1")
    time.sleep(0.5)
    resize = api.try_call(
        "ResizeAllocation", timeout_s=6, allocation_id=allocation.id, row_counts=[64]
    )

    fleet.kill(*fleet.allocators)
    # The kernel must not deliver the queued commands of the killed allocators.
    for line in subprocess.check_output(["ss", "-Htn", "dport", "7411"], text=True).splitlines():
        rule = f"tcp sport {line.split()[3].split(':')[1]} tcp dport 7411 drop"
        add_nft_rules("orphans", "type filter hook prerouting priority -310", [rule])
    fleet.pause("s1", "s2")
    fleet.heal_partitions()
    fleet.partition(["s1", "s2"])
    for node in fleet.allocators:
        shutil.rmtree(fleet.directory / node)
        shutil.move(f"{node}.old", fleet.directory / node)
    fleet.start(*fleet.allocators)
    fleet.wait_for_leader()

    result = fleet.connect_api().try_call("GetAllocation", allocation_id=allocation.id, timeout_s=5)
    row_count = result.ok and result.value.spec.tables[0].row_count
    check_promise(not resize.ok or row_count != 128, "an acknowledged resize to 64 rows is undone")
