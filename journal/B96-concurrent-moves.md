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

## What remains

The second move is still refused if the first takes over 100 ms. The fault test showed that once, with nodes under ASan on
overloaded cores. `test_move_waits_for_a_concurrent_move_that_takes_300_ms` is its expected failure. The first test now counts only
refusals within 100 ms, as the tester's script does, and needs ten rounds in which both moves are granted.
