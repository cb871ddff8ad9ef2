# K6: A long list of evicted keys was lost in a failover

**Found by** a reading of the journal. The retry of a shrink that had evicted over 128 keys got `UNKNOWN` from the next
leader.

## Cause

Such lists were only in the memory of the leader that had answered.

## Fix

Each is stored under its own key, with its result, and deleted after the retry window. In the result pages, 64 full
lists would have displaced every other tenant's results. A list does not follow its allocation to another cell.

## Test

`ChangeTest.ARetriedShrinkReturnsEveryEvictedKeyAfterAFailover` fails on f9d3b18. It replaces a test that expected the
loss. The test in `tests/faults/test_lost_answers.py` passes too.

## Cost

Up to 512 KiB written for a shrink, and 32 MiB stored in the fleet. 0.2.0 ignores the new keys.
