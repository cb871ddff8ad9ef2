# B68: A move toward a failed cell blocked its allocation

**Found by** the independent testers of request histories and of the allocator. It stayed `MOVING`, and every call on it
timed out.

## Cause

The destination cell accepted the offer on a switch that had just died. No switch is declared down while most of a cell
is silent, and the source waited for that switch to confirm the cancellation.

## Fix

The destination cell accepts only after its switch has confirmed the placement, and reports when that switch falls
silent. The source cell then cancels at its own switch too, and resumes once that reports that it never sealed. If the
whole cell fails after the seal, or during the copy together with the source, the move still waits: the destination may
be serving.

## Test

`MoveTest.ACellThatFailsBeforeTheSealBlocksTheAllocationForUnderASecond` and
`ASourceThatCrashesDuringAnOfferToAFailedCellGetsANewEpoch` fail on f9d3b18. The tester's script and its control pass.

## Cost

One more round trip to a switch. A destination that is silent for 375 ms now ends a move between cells.
