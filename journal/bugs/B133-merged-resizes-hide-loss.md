# B133: Merged resizes returned `SERVING` after a loss

**Found by** the independent tester who checked request histories. The last of four resizes showed the new epoch, and
the others the dead switch.

## Cause

Their results were built before the change started.

## Fix

If the epoch has risen, they are built again from the lost record. A loss during a resize skips 128 revisions, so that
each of them has its own.

## Test

`FailureTest.MergedResizesReportTheLossOfTheirSwitch` failed before the fix. The tester's script and its control pass.

## Cost

None.
