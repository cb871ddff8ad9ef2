# B96: One of two concurrent moves was refused

**Found by** the independent tester who checked request histories. Either serial order grants both.

## Cause

Only creates and growths waited for the memory that changes in progress free.

## Fix

Moves use the same wait.

## Test

`MoveTest.AMoveWaitsForTheMemoryThatAConcurrentMoveFrees` fails on f9d3b18. The tester's script and its control pass.

## Cost

Such a move waits for up to 100 ms.
