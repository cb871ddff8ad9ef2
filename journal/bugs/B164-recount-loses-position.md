# B164: A new count of the quota sent a request to the end of the queue

**Found by** the independent reviewer of the allocator fixes. The fix of B50 caused it.

## Cause

The cell forgot the request during the count.

## Fix

A queued request stays, and the next copy brings the count.

## Test

`test_queued_create_keeps_its_position_during_a_new_count` in `tests/faults/test_quota_between_cells.py` failed before
the fix. The tester's script and its control pass.

## Cost

If no copy comes, it holds up its tenant's queue until its timeout.
