"""Changes that need no answer of a switch end while that switch is silent."""

import base64
import re
import subprocess
import time

from harness import add_filter_rules, check_promise, start_fleet, wait_until
from harness.control_api import PROTO_DIRECTORY
from harness.store import run_etcdctl


def list_voter_ids(fleet):
    (entry,) = wait_until(lambda: run_etcdctl(fleet, "a1", "get", "capsule/cells/0/cell"))["kvs"]
    text = subprocess.check_output(
        ["protoc", "--decode=capsule.proto.FleetRecord", "capsule/ledger.proto"],
        input=base64.b64decode(entry["value"]),
        cwd=PROTO_DIRECTORY,
    )
    voters = re.search(rb"(?ms)^voters \{(.*?)^\}", text)[1]
    return [int(number) for number in re.findall(rb" switch_ids: (\d+)", voters)]


def test_deletion_is_answered_after_half_of_the_switches_have_died():
    fleet = start_fleet(12)
    api = fleet.connect_api()
    allocations = [api.create_allocation(rack=rack) for rack in range(12)]
    # The grantor sets settle.
    time.sleep(2)
    # The join order decides which 9 switches vote. A bare majority of those survives.
    voter_ids = list_voter_ids(fleet)
    assert len(voter_ids) == 9
    dead_ids = [*voter_ids[:4], *sorted(set(range(1, 13)) - set(voter_ids))[:2]]
    allocations = [allocation for allocation in allocations if allocation.switch_id in dead_ids]
    fleet.kill(*(f"s{switch_id}" for switch_id in dead_ids))
    wait_until(lambda: all(api.get_allocation(entry.id).epoch > 1 for entry in allocations))
    calls = [
        api.start_call("DeleteAllocation", timeout_s=8, allocation_id=allocation.id)
        for allocation in allocations
    ]
    codes = {call.wait_for_result().code for call in calls}
    check_promise(codes == {"OK"}, f"the deletions got {codes}")


def test_metadata_update_does_not_wait_for_a_resize_in_a_silent_cell():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    fields = {"allocation_id": api.create_allocation().id}
    # Only the first outage ends in a failover, which also ends the wait.
    for row_count in (64, 32):
        # The switches answer probes until the shrink has begun, but get no commands.
        add_filter_rules(
            *(f"ip daddr {fleet.get_ip(name)} ip protocol tcp drop" for name in fleet.switches)
        )
        shrink = api.start_call("ResizeAllocation", row_counts=[row_count], **fields)
        wait_until(lambda: api.get_state(fields["allocation_id"]) == "RESIZING")
        fleet.pause(*fleet.switches)
        fleet.heal_partitions()
        update = api.try_call("UpdateAllocation", timeout_s=8, metadata=b"pool", **fields)
        fleet.resume(*fleet.switches)

        # No change can be acknowledged without the switches.
        check_promise(update.code == "FAILED_PRECONDITION", f"the update got {update}")
        assert shrink.wait_for_result().ok
        wait_until(lambda: api.try_call("MoveAllocation", **fields).ok)
        assert api.call("GetAllocation", **fields).spec.metadata == b""
