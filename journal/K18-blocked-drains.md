# K18: A drain stalled although the fleet had room

**Found by** a reading of the journal, and reproduced. The switch held an affinity group whose rack was full, or a
tenant with a quota in a full cell.

## Cause

No step moved a group as a whole, or took an allocation with a quota out of its cell.

## Fix

A group moves to a rack that has room for all members. The moves start together, and the leader reunites a group that a
fault has split. As a last resort an allocation with a quota goes to another cell, and [the home cell counts it
there](B50-stale-word-count.md). A group still cannot leave its cell.

## Test

`RelocationTest.ADrainMovesAnAffinityGroupToOneRackWhateverFails`, `AQuotaKeepsNoAllocationInAFullCell` and the last
test in `tests/faults/test_quota_between_cells.py` fail on f9d3b18. `ABlockedDrainNamesTheQuota` expected the stall, and
now checks the reason of a drain that the default quota blocks. The script and its control pass.

## Cost

A group is in two racks from the end of its first move to the end of its last. An allocation with a quota cannot grow
until it is moved home.
