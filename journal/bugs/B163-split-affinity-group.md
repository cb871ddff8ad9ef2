# B163: A drain left an affinity group in two racks

**Found by** the independent reviewer of the allocator fixes. One of its two moves failed. The fix of K18 caused it.

## Cause

The moves of a group were independent.

## Fix

A second attempt committed the moves together, and moved a split group back, even to a draining switch. It passed the
reviewer's script. But each pair of switches hands over by itself, so the members serve in two racks between the first
handover and the last, and for seconds if one fails. A group therefore changes rack only while at most one member has a
switch, and the drain says why it is blocked.

## Test

`RelocationTest.ADrainNeverSplitsAnAffinityGroupAndGivesTheReason` has the fault of the script. It was not run without
the fix.

## Cost

The drain of such a group stalled, as in 0.2.0, until the move groups of K18.
