# B50: A queued create ignored other cells under a new quota

**Found by** the independent testers of the guards and of the allocator. The tenant ended above its quota.

## Cause

The words in other cells were counted only on arrival, and only if the tenant had a quota then.

## Fix

When the cell is about to grant memory and the tenant's policy has changed since the count, or one of its allocations
has left the cell, it sends the request back for a new count. Each cell now also checks by itself that it is the home
cell. A plain refusal would have been simpler, but refuses requests that fit.

## Test

`test_queued_creates_count_other_cells_under_a_new_quota` in `tests/faults/test_quota_between_cells.py` fails on
f9d3b18. The tester's script and its control pass.

## Cost

One more round trip. During a rolling upgrade, an old leader outside the home cell does not count the home cell for a
growth from a new front end. The first version caused [B160](B160-merge-before-recount.md) and
[B164](B164-recount-loses-position.md).
