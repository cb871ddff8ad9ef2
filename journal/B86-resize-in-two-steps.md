# B86: A resize to a smaller total was refused in an empty fleet

**Found by** the independent tester of the allocator. One table shrank and another grew.

## Cause

Freed blocks are usable only after their zeroing, and a move cannot shrink, so both sizes had to fit one switch at once.

## Fix

If that fails and the growth would fit after the shrink, the leader shrinks first and reserves the blocks of the growth.
A new leader makes the reservation again. A resize that needs another cell is still refused, with the advice to shrink
first.

## Test

Three tests in `AdmissionTest`, from `AResizeGrowsIntoTheMemoryThatItsOwnShrinkFrees` on, fail on f9d3b18. The tester's
script and its control pass.

## Cost

If a fault ends the move of the second step, the result is `UNKNOWN` and says that only the shrink took effect. A 0.2.0
leader that takes over between the steps ends the resize after the shrink.
