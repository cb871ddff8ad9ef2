"""The retry of a call whose answer was lost returns the data that the call removed."""

import pytest
from harness import (
    STAGE_COUNT,
    STAGE_WORDS,
    check_promise,
    make_request_id,
    start_fleet,
)

import capsule

INSERT_KEY = capsule.Program("""
.array tag, counter
.argument key
row index, tag, key
write tag[index], key
write counter[index], 1
""")


@pytest.mark.parametrize("hold_snapshot", [True, False])
def test_repeated_clear_returns_its_snapshot_after_a_further_clear(hold_snapshot):
    api = start_fleet().connect_api()
    allocation = api.create_allocation(STAGE_WORDS, STAGE_COUNT)
    fields = {"allocation_id": allocation.id, "epoch": 1, "snapshot": True, "clear": True}
    fields["hold_snapshot"] = hold_snapshot
    request_id = make_request_id()
    first_answer = api.call("AccessMemory", request_id=request_id, **fields)
    api.try_call("AccessMemory", **fields)

    retry = api.try_call("AccessMemory", request_id=request_id, **fields)

    check_promise(retry.code != "UNKNOWN", f"the retry got {retry}")
    assert retry.get_value() == first_answer


def test_command_line_recovers_the_snapshot_that_a_refusal_names():
    fleet = start_fleet()
    api, request_id = fleet.connect_api(), make_request_id()
    allocation = api.create_allocation(STAGE_WORDS, STAGE_COUNT)
    fields = {"allocation_id": allocation.id, "epoch": 1, "snapshot": True, "clear": True}
    api.call("AccessMemory", request_id=request_id, **fields)

    refusal = api.try_call("AccessMemory", **fields)

    assert refusal.code == "FAILED_PRECONDITION" and request_id in str(refusal)
    options = ["--clear", "--request-id", request_id, "--output", "snapshot.json"]
    fleet.run_cli("alloc", "snapshot", f"{allocation.id:016x}", *options)
    hold_id = api.call("AccessMemory", **fields).hold_id
    api.call("AccessMemory", released_hold_id=hold_id, **fields)


def test_repeated_shrink_lists_its_evicted_keys_after_a_failover():
    fleet = start_fleet()
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(4096, 2, policy="keyed")])
    keys = [(index * 0x9E3779B97F4A7C15 % 2**64,) for index in range(1, 2000)]
    assert all(
        reply.ok for reply in capsule.Channel(timeout=10).call_many(allocation, INSERT_KEY, keys)
    )
    leader = fleet.wait_for_leader()
    api = fleet.connect_api(next(node for node in fleet.allocators if node != leader))
    fields = {"request_id": make_request_id(), "allocation_id": allocation.id, "row_counts": [128]}
    first_answer = api.call("ResizeAllocation", **fields)
    assert len(first_answer.evictions.key_hashes) > 1000
    # A further change stores the result, and replaces the switch's copy of the list.
    api.call("ResizeAllocation", allocation_id=allocation.id, row_counts=[256])
    fleet.kill(leader)
    fleet.wait_until_ready()

    retry = api.try_call("ResizeAllocation", **fields)

    check_promise(retry.code != "UNKNOWN", f"the retry got {retry}")
    assert retry.get_value().evictions == first_answer.evictions
