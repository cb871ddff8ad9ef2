# B157: A resize held 1.8 times the quota

**Found by** the independent tester who checked request histories. It grew one table and shrank another, and needed a
move.

## Cause

A move cannot shrink, so the destination got the larger size of each table. The quota was checked for the final size
only.

## Fix

If that size exceeds the quota, the resize runs [in two steps](B86-resize-in-two-steps.md).

## Test

`AdmissionTest.AResizeShrinksFirstIfBothSizesTogetherExceedTheQuota` failed before the fix. The tester's script and its
control pass.

## Cost

It is refused if no switch has room for the two steps.
