# B134: A move returned OK with the state `LOST`

**Found by** the independent tester who checked request histories. The destination restarted after the commit, while the
source's report was late.

## Cause

A loss failed the request only until the commit.

## Fix

It fails a move until its answer. That answer therefore waits for its own commit, or a later leader could contradict it.
A growth that has moved keeps its new size, so it still succeeds with the state `LOST`.

## Test

`MoveTest.AMoveWhoseDestinationFailsBeforeTheAnswerIsAborted` failed before the fix. The tester's script and its control
pass.

## Cost

One more transaction before the answer to a move within a cell.
