# B96: One of two concurrent moves was refused

**Found by** the independent tester who checked request histories. Either serial order grants both.

## Cause

Only creates and growths waited for the memory that changes in progress free.

## Fix

Moves use the same wait. A first version waited only 100 ms, so a longer move still caused the refusal. A move within the
cell holds memory on two switches, which no serial order does, so the wait for one lasts as long as the leader lets a move run.

## Test

`MoveTest.AMoveWaitsForTheMemoryThatAConcurrentMoveFrees` fails on f9d3b18, and
`test_move_waits_for_a_concurrent_move_that_takes_300_ms` with the first version.

## Cost

A request that needs the memory of a move in progress waits for up to 6 s, before it is refused or tries another cell.
