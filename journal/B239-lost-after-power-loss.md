# B239: an allocation that had fitted stayed lost after a power loss

**Found by** the independent tester of the operator's tools. Two switches were 87% full.

## Cause

Lost allocations were placed greedily in ID order, although their former assignment was known to fit.

## Fix

A new epoch tries its former switch first. The record names that switch, and a new leader waits up to 375 ms for its first
heartbeat. The placement is still greedy if that switch is down, and for a lost affinity group.

## Test

`test_allocations_that_fitted_return_after_a_power_loss` in `tests/faults/test_refusals_with_free_memory.py` fails without
the fix. `RelocationTest.ANewLeaderReturnsLostAllocationsToTheirFormerSwitch` fails if only the leader's memory has the switch.

Switches that stay down have the expected failure `test_allocations_of_two_crashed_switches_return_on_two_empty_switches`
in `tests/faults/test_request_known_issues.py`. A lost affinity group returned whole in each of three trials.

## Cost

One field in the record, and that wait.
