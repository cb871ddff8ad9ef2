# B221: a queued growth got `UNKNOWN` when its allocation changed cells

**Found by** the independent tester who checks recorded histories. The allocation had 300 later results.

## Cause

Only 256 results move with an allocation, so the new cell could not tell that an older request had not run.

## Fix

The source cell names its waiting requests when it commits the move, and the new cell stores that they have not run. The entry
holds only for that import. If the first commit message is lost, those requests have left the source cell and still get `UNKNOWN`.

## Test

`test_queued_growth_follows_an_allocation_with_many_later_results` in
`tests/faults/test_requests_during_moves.py` fails without the fix. It also checks that a late copy does not run again.

## Cost

One short entry for each such request.
