# B19: The cancellation of a queued growth said "too late"

**Found by** the independent tester of the allocator. It cancelled the growth nevertheless.

## Cause

Another cell's refusal was stored through `FinishImmediately`, which did not note that an attempt follows. The operation
did not keep that across a failover either.

## Fix

The one function that stores results adds the fallback, and the operation records it.

## Test

`test_cancellation_of_a_queued_growth_succeeds` in `tests/faults/test_request_results.py` fails on f9d3b18. The tester's
script and its control pass.

## Cost

Two optional ledger fields.
