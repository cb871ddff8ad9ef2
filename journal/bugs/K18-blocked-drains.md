# K18: A drain stalled although the fleet had room

**Found by** a reading of the journal, and reproduced. The switch held an affinity group whose rack was full, or a
tenant with a quota in a full cell.

## Cause

No step moved a group as a whole, or took an allocation with a quota out of its cell.

## Fix

As a last resort an allocation with a quota goes to another cell, and [the home cell counts it
there](B50-stale-word-count.md). Moving an affinity group with independent handovers was built twice and
[undone](B163-split-affinity-group.md).

A group that never serves in two racks needs an atomic commit of its handovers. That was first judged impossible, because the members would stay
stopped if a deciding allocator failed. But the destination switch already decides a single move, and can decide several. Members on one switch now
move to one other as a [move group](../../docs/allocator.md#affinity-groups), which involves no node that a single move does not.

The independent reviewer found that only the member that started a move group remembered an unreachable destination, so a large group
tried it again and again. Every member now does (`MoveGroupTest.NoMemberOfALargeGroupTriesAnUnreachableDestinationAgain`).

At first a lost member could start a move group too. The reviewer found that it retried an unreachable destination without a pause, and the changes
of the healthy members timed out. It now waits while its former switch is down, and pauses between attempts (`LostReservationTest.ALostMemberBlocksNoChangeOfTwoMembersThatCannotMove`).

## Several sources, and busy members

The destination decides, so nothing requires one source. What tied a move group to one switch was the barrier before the seal, which the
source kept. It is now on the destination, which withholds the acknowledgement of an empty chunk until it has one of each move. The existing
retransmission covers its loss. The cost is that a failure of one source during the pause stops the other members until a leader cancels
their moves, as a failure of the destination always did.

Gathering the group on the draining switch first needs no change of the switches, but was rejected: it fails when the rack has no room for
a second copy, and a switch that was reported empty would fill again.

`GroupMover` holds back the members' next changes until all are idle, and remembers the failed destinations of each group, also for a lost member.
If no switch has room for the whole group, it moves other allocations away, as a drain does for a single allocation.

## Still open

A group that fits no single switch, such as one with shards, needs several destinations. A leader would then have to decide, and every member
would stop during a failover. Its drain waits and says why, as does that of a group of over 64 members. That loses nothing: the promise of a shared
rack (A13) comes before that of a finished drain (O10).

Up to 4acd51a the reason always named a lack of room (U12). A step that fails for another cause now passes that on: a busy member, an unreachable destination,
a group that is too large or on several switches, or a cell that does not answer. The tests are named `ABlockedDrainNames*`.

## Test

`RelocationTest.AQuotaKeepsNoAllocationInAFullCell` and
`test_allocation_that_a_drain_takes_from_a_full_cell_counts_toward_the_quota` in
`tests/faults/test_quota_between_cells.py` fail on f9d3b18. `ABlockedDrainNamesTheQuota` expected the stall, and now
checks the reason of a drain that the default quota blocks.

`test_drain_moves_an_affinity_group_to_another_rack` was an expected failure, and passes. `MoveGroupFaultTest` injects five kinds of fault at each
step of a move group. `ADrainMovesAGroupThatIsOnTwoSwitches` was an expected failure and passes, as does `ADrainMovesAGroupOfWhichAMemberIsAlwaysBusy`.
`ADrainMovesAGroupThatFitsNoSingleSwitch` is the expected failure.

## Cost

An allocation that has left its cell can grow only when its home cell has room for it again. A move group has two additive fields, and each member pauses until
the last has been sealed.
