# B136: A new create took memory ahead of a lost allocation

**Found by** the independent tester who checked request histories. It had been sent before the delete that freed the
memory returned.

## Cause

Requests that wait for a change were resumed before lost allocations and the queue were served.

## Fix

Those are served first.

## Test

`AdmissionTest.ARequestThatWaitsForADeletionOvertakesNoLostAllocationOrQueuedRequest` failed before the fix. The
tester's script and its control pass.

## Cost

None.
