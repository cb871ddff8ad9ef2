# B239: an allocation that had fitted stayed lost after a power loss

**Found by** the independent tester of the operator's tools. Two switches were 87% full.

## Cause

Lost allocations were placed greedily in ID order, although their former assignment was known to fit.

## Fix

A new epoch tries its former switch first. The leader keeps that switch in memory only, so the placement is greedy as before
after a failover between the loss and the placement. It also is for a switch that is still down, and for a lost affinity group.

## Test

`test_allocations_that_fitted_return_after_a_power_loss` in `tests/faults/test_refusals_with_free_memory.py` fails without
the fix.

## Cost

None measured.
