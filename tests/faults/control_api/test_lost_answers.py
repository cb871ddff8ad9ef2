"""The retry of a call whose answer was lost returns the data that the call removed."""

import time

import pytest
from harness import (
    INCREMENT,
    STAGE_COUNT,
    STAGE_WORDS,
    add_filter_rules,
    check_promise,
    control_api,
    known_bug,
    make_request_id,
    start_fleet,
    wait_until,
)
from harness.fleet import API_PORT
from harness.network import clear_filter_rules

import capsule

READ_COUNTER = capsule.Program(".array counter\n.result value\nread value, counter[0]")
INSERT_KEY = capsule.Program("""
.array tag, counter
.argument key
row index, tag, key
write tag[index], key
write counter[index], 1
""")


def make_clear_fields(api, row_count=STAGE_WORDS):
    """By default the switch can hold two snapshots of the new allocation, but not three."""
    allocation = api.create_allocation(row_count, STAGE_COUNT)
    operations = {"snapshot": True, "clear": True, "hold_snapshot": True}
    return {"allocation_id": allocation.id, "epoch": 1, **operations}


def clear_and_confirm(api, fields):
    result = api.try_call("AccessMemory", **fields)
    if result.ok:
        target = {name: fields[name] for name in ("allocation_id", "epoch")}
        api.call("AccessMemory", released_hold_id=result.get_value().hold_id, **target)
    return result


def test_repeated_clear_returns_its_snapshot_after_a_further_clear():
    api = start_fleet().connect_api()
    fields = make_clear_fields(api)
    request_id = make_request_id()
    first_answer = api.call("AccessMemory", request_id=request_id, **fields)
    api.try_call("AccessMemory", **fields)

    retry = api.try_call("AccessMemory", request_id=request_id, **fields)

    check_promise(retry.code != "UNKNOWN", f"the retry got {retry}")
    assert retry.get_value() == first_answer


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_plain_caller_gets_the_snapshot_whose_answer_it_missed(is_cancelled):
    fleet = start_fleet()
    api = fleet.connect_api()
    fields = make_clear_fields(api)
    allocation = fleet.connect_client().open_allocation(fields["allocation_id"])
    channel, request_id = capsule.Channel(timeout=10), make_request_id()
    channel.call(allocation, INCREMENT)
    add_filter_rules(f"tcp sport {API_PORT} drop")
    call = api.start_call(
        "AccessMemory", 60 if is_cancelled else 3, request_id=request_id, **fields
    )
    wait_until(lambda: channel.call(allocation, READ_COUNTER).results[0] == 0)
    time.sleep(1)
    if is_cancelled:
        call.future.cancel()
    else:
        assert not call.wait_for_result().ok
    clear_filter_rules()
    api.try_call("AccessMemory", **fields)

    retry = api.try_call("AccessMemory", request_id=request_id, **fields)

    check_promise(retry.code != "UNKNOWN", f"the retry got {retry}")
    assert retry.get_value().arrays[0].words[0] == 1


@pytest.mark.parametrize(("row_count", "call_count"), [(STAGE_WORDS, 6), (1, 1100)])
def test_plain_caller_that_confirms_its_snapshots_is_never_refused(row_count, call_count):
    api = start_fleet().connect_api()
    fields = make_clear_fields(api, row_count)

    assert all(clear_and_confirm(api, fields).get_value().arrays for _ in range(call_count))


@pytest.mark.parametrize("change", [{"clear": True}, {"load": [{"words": [9]}]}])
def test_snapshot_with_a_change_is_refused_without_hold_snapshot(change):
    api = start_fleet(1, allocator_count=1).connect_api()
    target = {"allocation_id": api.create_allocation(1, 1).id, "epoch": 1}
    api.call("AccessMemory", load=[{"words": [7]}], **target)

    result = api.try_call("AccessMemory", snapshot=True, **change, **target)

    assert result.code == "INVALID_ARGUMENT" and "hold_snapshot" in result.message
    assert api.call("AccessMemory", snapshot=True, **target).arrays[0].words == [7]


def check_clear_after_unconfirmed_snapshots(snapshot_count):
    api = start_fleet().connect_api()
    fields = make_clear_fields(api)
    for _ in range(snapshot_count):
        api.call("AccessMemory", **fields)
    api.call("MoveAllocation", allocation_id=fields["allocation_id"])

    for _ in range(3):
        result = clear_and_confirm(api, fields)
        check_promise(result.ok, f"a later clear got {result.code}")


def test_one_unconfirmed_snapshot_blocks_no_clear():
    check_clear_after_unconfirmed_snapshots(1)


@known_bug("B251")
def test_two_unconfirmed_snapshots_block_no_clear():
    check_clear_after_unconfirmed_snapshots(2)


def test_command_line_recovers_the_snapshot_that_a_refusal_names():
    fleet = start_fleet()
    api = fleet.connect_api()
    fields, request_id = make_clear_fields(api), make_request_id()
    api.call("AccessMemory", request_id=request_id, **fields)
    api.call("AccessMemory", **fields)

    refusal = api.try_call("AccessMemory", **fields)

    assert refusal.code == "FAILED_PRECONDITION" and request_id in refusal.message
    options = ["--clear", "--request-id", request_id, "--output", "snapshot.json"]
    fleet.run_cli("alloc", "snapshot", f"{fields['allocation_id']:016x}", *options)
    assert api.try_call("AccessMemory", **fields).ok


def test_command_line_recovers_the_snapshot_of_a_load():
    fleet = start_fleet()
    api, request_id = fleet.connect_api(), make_request_id()
    fields = make_clear_fields(api, 1) | {"clear": False, "load": [{"words": [9]}] * STAGE_COUNT}
    api.call("AccessMemory", request_id=request_id, **fields)

    api.call("MoveAllocation", allocation_id=fields["allocation_id"])
    command = ["alloc", "snapshot", f"{fields['allocation_id']:016x}"]

    result = fleet.try_cli(*command, "--stored", "--request-id", request_id)

    check_promise("error" not in result, f"the command failed: {result}")
    assert result["arrays"] == [[0]] * STAGE_COUNT
    assert "error" in fleet.try_cli(*command, "--stored", "--request-id", make_request_id())
    assert "error" in fleet.try_cli(*command, "--clear", "--request-id", request_id)
    assert fleet.run_cli(*command)["arrays"] == [[9]] * STAGE_COUNT


def test_command_in_a_refusal_recovers_the_snapshot_of_a_load():
    fleet = start_fleet()
    api = fleet.connect_api()
    fields = make_clear_fields(api)
    for word in (7, 8, 9):
        load = [{"words": [word] * STAGE_WORDS}] + [{}] * (STAGE_COUNT - 1)
        api.call("AccessMemory", load=load, **fields | {"snapshot": word > 7})
    refusal = api.try_call("AccessMemory", **fields)
    assert refusal.code == "FAILED_PRECONDITION"

    snapshot = fleet.run_cli(*refusal.message.split("`")[1].split()[1:])

    assert snapshot["arrays"][0] == [7] * STAGE_WORDS
    assert api.call("AccessMemory", **fields).arrays[0].words[0] == 9


def test_snapshot_above_the_receive_limit_of_a_plain_caller_stays_held(monkeypatch):
    fleet = start_fleet()
    api, request_id = fleet.connect_api(), make_request_id()
    fields = make_clear_fields(api)
    options = dict(control_api.CHANNEL_OPTIONS) | {"grpc.max_receive_message_length": 4 << 20}
    monkeypatch.setattr(control_api, "CHANNEL_OPTIONS", list(options.items()))
    limited_api = fleet.connect_api()
    answer = limited_api.try_call("AccessMemory", request_id=request_id, **fields)
    assert answer.code == "RESOURCE_EXHAUSTED"
    for _ in range(3):
        time.sleep(1)
        limited_api.list_allocations()
        assert clear_and_confirm(api, fields).ok

    retry = api.try_call("AccessMemory", request_id=request_id, **fields)

    check_promise(retry.code != "UNKNOWN", "the retry got UNKNOWN")


def test_repeated_clear_returns_its_first_version_after_a_resize_and_a_move():
    api = start_fleet().connect_api()
    allocation_id = api.create_allocation().id
    fields = {"request_id": make_request_id(), "allocation_id": allocation_id, "epoch": 1}
    first_answer = api.call("AccessMemory", clear=True, **fields)
    api.call("ResizeAllocation", allocation_id=allocation_id, row_counts=[500])
    api.call("MoveAllocation", allocation_id=allocation_id)

    assert api.call("AccessMemory", clear=True, **fields) == first_answer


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
