# B221: a queued growth got `UNKNOWN` when its allocation changed cells

**Found by** the independent tester who checks recorded histories. The allocation had 300 later results.

## Cause

Only 256 results move with an allocation, so the new cell could not tell that an older request had not run.

## Fix

The source cell names its waiting requests when it commits the move, and the new cell stores that they have not run. The entry
holds only for that import. The source cell stores their keys after the commit, because the requests leave it at once, and the
first commit message can be lost.

Just after a failover the committing leader has not received a queued request. It finds those by their stored queue deadlines, and
names each one that it would run itself.

## Test

`test_queued_growth_follows_an_allocation_with_many_later_results` in
`tests/faults/test_requests_during_moves.py` fails without the fix. It also checks that a late copy does not run again.
`MoveTest.AnOldQueuedGrowthFollowsItsAllocationAfterALostCommitAndAFailover` fails without the stored keys.

`test_queued_growth_follows_an_allocation_that_moves_between_a_failover_and_the_retry` fails without the queue deadlines.

## Cost

One short entry for each such request in both cells, and one more pass over the allocation's results for each move between cells.
