# B86: A resize to a smaller total was refused in an empty fleet

**Found by** the independent tester of the allocator. One table shrank and another grew.

## Cause

Freed blocks are usable only after their zeroing, and a move cannot shrink, so both sizes had to fit one switch at once.

## Fix

If that fails and the growth would fit the switch after the shrink, the leader shrinks first. The record holds the
blocks of the growth meanwhile. If only another switch has that room, the allocation moves there first, at its current
size. The first version could end half applied: [B161](B161-half-applied-resize.md). A resize that needs another cell,
or a move after its shrink, is still refused.

## Test

Three tests in `AdmissionTest`, from `AResizeGrowsIntoTheMemoryThatItsOwnShrinkFrees` on, fail on f9d3b18. The tester's
script and its control pass.

## Cost

Two jobs on the switch. A 0.2.0 leader that takes over between the steps ends the resize after the shrink.
