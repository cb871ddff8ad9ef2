"""Faults that include three of a switch's five witnesses, in a cell of twelve switches."""

import time

from harness import (
    INCREMENT,
    check_promise,
    known_bug,
    start_fleet,
    wait_until,
)

import capsule

SWITCH_COUNT = 12


def hash_pair(subject_id, witness_id):
    """The rank of a candidate witness: the lowest five are chosen."""
    value = subject_id << 32 | witness_id
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


def start_fleet_with_counter():
    """Returns the fleet, a handle on switch 1 that gets no updates, and three of its witnesses."""
    fleet = start_fleet(SWITCH_COUNT)
    with fleet.connect_client() as client:
        allocation = client.create_allocation([capsule.Table(128)])
        client.move_allocation(allocation, 1)
    capsule.Channel(timeout=10).call(allocation, INCREMENT)
    # The witness sets from before the last switch joined are retired.
    time.sleep(2)
    witness_ids = sorted(range(2, SWITCH_COUNT + 1), key=lambda other: hash_pair(1, other))
    return fleet, allocation, [f"s{witness_id}" for witness_id in witness_ids[:3]]


@known_bug("B135", is_deterministic=False)
def test_deletion_is_answered_while_the_switch_cannot_be_fenced():
    fleet, allocation, witnesses = start_fleet_with_counter()
    api = fleet.connect_api()
    fleet.kill("s1", *witnesses)
    wait_until(lambda: api.get_allocation(allocation.id).epoch > 1)

    result = api.try_call("DeleteAllocation", allocation_id=allocation.id, timeout_s=8)

    has_answer = result.code not in ("UNAVAILABLE", "DEADLINE_EXCEEDED")
    check_promise(has_answer, f"the deletion got {result}")
    assert result.ok
