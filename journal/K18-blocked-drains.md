# K18: A drain stalled although the fleet had room

**Found by** a reading of the journal, and reproduced. The switch held an affinity group whose rack was full, or a
tenant with a quota in a full cell.

## Cause

No step moved a group as a whole, or took an allocation with a quota out of its cell.

## Fix

As a last resort an allocation with a quota goes to another cell, and [the home cell counts it
there](B50-stale-word-count.md). The affinity group stays open: moving it was built twice and
[undone](B163-split-affinity-group.md). Its drain is blocked, and the reason names the group.

Moving a group so that it never serves in two racks is an atomic commit of all its handovers: every source must stop
before the first destination starts. If the deciding node fails then, every member stays stopped, although healthy switches
must serve without an allocator and a move must end without one. So the drain waits, which loses nothing and keeps the constraint:
the promise of a shared rack (A13) comes before that of a finished drain (O10).

## Test

`RelocationTest.AQuotaKeepsNoAllocationInAFullCell` and
`test_allocation_that_a_drain_takes_from_a_full_cell_counts_toward_the_quota` in
`tests/faults/test_quota_between_cells.py` fail on f9d3b18. `ABlockedDrainNamesTheQuota` expected the stall, and now
checks the reason of a drain that the default quota blocks. The script is for the group, and still fails.

## Cost

Such an allocation can grow only when its home cell has room for it again.
