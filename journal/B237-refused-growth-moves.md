# B237: a refused growth moved its allocation (partly fixed)

**Found by** the independent tester who checks recorded histories. The growth was far beyond the quota.

## Cause

An allocation outside its tenant's home cell moved home before any check of the quota.

## Fix

The cell first checks the quota against the tenant's words that it holds itself.

A growth that only the home cell can refuse still moves first, with its contents. Adding the home cell's count was rejected without
a trial: it counts a moving allocation twice, and would turn a needless move into a wrong refusal.

## Test

`test_growth_beyond_the_quota_does_not_move_its_allocation` in `tests/faults/test_requests_during_moves.py` fails without
the fix. The next test there is the expected failure.

## Cost

None.
