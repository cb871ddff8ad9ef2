"""Fills the switches of a fleet. With 20 arrays, an allocation has its rows in every stage."""

import time

from harness import STAGE_COUNT, SWITCH_WORDS, make_spec, wait_until

# Concurrent creates share transactions. This many stay below the limits of pending calls.
BATCH_SIZE = 30
MIN_ELASTIC_ROW_COUNT = 1024
# A switch on a busy core can be unresponsive for a while, and accepts nothing meanwhile.
QUEUE_OPTIONS = {"queue_timeout_ms": 60_000, "timeout_s": 90}


def create_allocation(api, row_count, array_count=STAGE_COUNT, rack=None, **spec_fields):
    if rack is not None:
        spec_fields["racks"] = {"allowed_racks": [rack]}
    spec = make_spec(row_count, array_count, **spec_fields)
    return api.call("CreateAllocation", spec=spec, **QUEUE_OPTIONS).allocation


def resize_allocation(api, allocation, row_count):
    api.call(
        "ResizeAllocation", allocation_id=allocation.id, row_counts=[row_count], **QUEUE_OPTIONS
    )


def create_allocations(api, count, spec):
    for first_index in range(0, count, BATCH_SIZE):
        batch = range(min(BATCH_SIZE, count - first_index))
        for call in [api.start_call("CreateAllocation", spec=spec, **QUEUE_OPTIONS) for _ in batch]:
            call.wait_for_result().get_value()


def create_on_switch(api, switch_id, row_count):
    """Creates an allocation that may use any switch, and moves it to `switch_id`."""
    allocation_id = create_allocation(api, row_count).id
    wait_until(
        lambda: api.try_call("MoveAllocation", allocation_id=allocation_id, switch_id=switch_id).ok,
        60,
    )
    return api.get_allocation(allocation_id)


def create_elastic_allocation(api, rack, expected_row_count):
    """Creates one that desires a whole switch, and waits until it has `expected_row_count`."""
    spec = make_spec(
        MIN_ELASTIC_ROW_COUNT,
        STAGE_COUNT,
        max_word_count=SWITCH_WORDS,
        racks={"allowed_racks": [rack]},
    )
    spec["tables"][0]["policy"] = "RESIZE_POLICY_SKETCH"
    allocation_id = api.call("CreateAllocation", spec=spec, **QUEUE_OPTIONS).allocation.id
    api.call("UpdateAllocation", allocation_id=allocation_id, desired_word_count=SWITCH_WORDS)
    wait_until(lambda: get_row_count(api, allocation_id) >= expected_row_count, 60)
    wait_until(lambda: api.get_state(allocation_id) == "SERVING", 60)
    return api.get_allocation(allocation_id)


def get_row_count(api, allocation_id):
    return api.get_allocation(allocation_id).spec.tables[0].row_count


def count_moves(api):
    """Counts the moves of the default tenant's allocations, if none of them was resized."""
    return sum(allocation.version - 1 for allocation in api.list_allocations(tenant="default"))


def get_switch_status(api, switch_id):
    """Waits while the cell has no leader, because its status then lists no switches."""

    def list_matches():
        cells = api.call("GetFleetStatus").cells
        return [switch for cell in cells for switch in cell.switches if switch.spec.id == switch_id]

    return wait_until(list_matches, 60)[0]


def slow_down_switch(fleet, node, pause_s, duration_s):
    """Delays each command by up to `pause_s`, which must be too short to count as a failure."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        fleet.pause(node)
        time.sleep(pause_s)
        fleet.resume(node)
        time.sleep(0.001)
