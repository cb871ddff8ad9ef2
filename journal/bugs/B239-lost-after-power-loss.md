# B239: an allocation that had fitted stayed lost after a power loss

**Found by** the independent tester of the operator's tools. Two switches were 87% full.

## Cause

Lost allocations were placed greedily in ID order, although their former assignment was known to fit.

## Fix

A new epoch tries its former switch first. The record names that switch, and a new leader waits up to 375 ms for its first
heartbeat.

If that switch stays down, the first empty switch that gets one of its allocations replaces it. Its other allocations go there, ahead
of those of other failed switches. Only the leader's memory has that choice. A switch that is not empty replaces it too, if it has room for all of
them and they filled over half of theirs. Smaller sets are still spread, which shares their packet rate.

If no switch has room for all, `CorrectAssignment` checks each choice: if the largest 15 other lost allocations then have no assignment, and there is one for all 16,
the choice follows that. It stores nothing, so a new leader continues. Drains use it too.

## Limits

This is bin packing, and the search is bounded: it tries about 70 placements on the 64 emptiest switches, is left out while over 64 allocations are lost, and
ignores the members of rack groups. No planner covers every case: the new epochs of one failure serve before the next failure is known, and two of them cannot
exchange switches without room for a second copy of one. Delaying new epochs in case more switches fail would slow every recovery.

## Test

`test_allocations_that_fitted_return_after_a_power_loss` in `tests/faults/test_refusals_with_free_memory.py` fails without
the fix. `RelocationTest.ANewLeaderReturnsLostAllocationsToTheirFormerSwitch` fails if only the leader's memory has the switch.

`RelocationTest.EmptySwitchesThatArriveInTurnTakeAllAllocationsOfAsManyFailedOnes` fails without the replacement. So does
`test_allocations_of_two_crashed_switches_return_on_two_other_switches` in `tests/faults/test_request_known_issues.py`, with empty and with
occupied switches. `LostReservationTest.LostAllocationsFindTheOnlyAssignmentThatFits` failed without the check of the choice. A lost affinity group returned whole in each of three trials.

## Cost

One field in the record, and that wait. The allocations of a failed switch are not spread if an empty switch takes them.

## Expected failure

`LostAllocationsFindTheOnlyAssignmentBesideManyThatFitNowhere` adds 64 lost allocations that fit nowhere, and one of the four others stays lost. None does if the search takes 128.
