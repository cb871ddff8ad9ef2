# B217: a quota counted a moving allocation twice (partly fixed)

**Found by** the independent tester who checks recorded histories. A create far within the quota was refused during a drain.

## Cause

The home cell counted the allocation that it was importing, and the source cell counted it too.

## Fix

The home cell cannot tell whether the other cells' count includes an import. If the refusal depends on that, it stores none, and the
front end repeats the request. The end of the import causes a new count.

A move between two cells of which neither is the home cell is still counted in both. That needs three cells.
`test_quota_counts_an_allocation_between_two_other_cells_once` is the expected failure. Reporting each cell's importing words
with its count would extend the fix, and was not tried.

## Test

`test_quota_counts_an_allocation_between_two_cells_once` in
`tests/faults/test_requests_during_moves.py` fails without the fix.

## Cost

Such a request waits for the move.
