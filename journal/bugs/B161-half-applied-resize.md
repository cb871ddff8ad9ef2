# B161: A resize in two steps ended after its shrink

**Found by** the independent reviewer of the allocator fixes. A pause or drain of the destination was enough. The fix of
B86 caused it.

## Cause

The growth could need a move, which can fail, and its reservation was in memory only.

## Fix

Any move now comes first. Both steps run on one switch, and the record holds the blocks of the growth from the start, so
it cannot fail.

## Test

`AdmissionTest.AResizeInTwoStepsWhoseMoveFailsHasNotShrunk` replaces a test that expected the half-applied result. It
was not run without the fix. The reviewer's script passes with each of its four faults.

## Cost

If that first move fails, the resize is refused for lack of memory.
