# B218: a busy allocation blocked a drain

**Found by** the independent tester who checks recorded histories. Updates in a loop kept it on its switch for 20 s, with no reason given.

## Cause

A drain moved only allocations that were idle at a tick. Changes in place also counted toward its limit of four moves.

## Fix

An allocation that is busy in its turn moves as soon as that change ends, before the next. Changes in place no longer count.
Rebalancing and neighbor moves still choose among idle allocations.

## Test

`test_drain_moves_allocations_that_are_always_busy` in
`tests/faults/test_requests_during_moves.py` fails without the fix.

## Cost

The owner's waiting changes wait for the move too.
