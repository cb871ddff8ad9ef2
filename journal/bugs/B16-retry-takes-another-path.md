# B16: A retry with another queue timeout contradicted the first result

**Found by** the independent tester who checked request histories. It denied a granted create, or ran a refused one.

## Cause

Each copy derived its list of attempts from its own queue timeout, quota and cell count.

## Fix

The cell that refuses the first attempt stores the route of the others, and every copy follows it (`AttemptSequence`). A
retry after a new quota now gets its result too. `MultiCellTest.AChangedQuotaDoesNotChangeTheOutcomeOfARepeatedCreate`
expected `UNKNOWN` there, and now expects the same allocation.

## Test

`test_retry_with_another_queue_timeout_gets_the_first_result` in `tests/faults/test_request_results.py` fails on
f9d3b18. The tester's script and its control pass.

## Cost

New optional ledger fields. A refusal that 0.2.0 stored has no route, and its copies behave as before.
