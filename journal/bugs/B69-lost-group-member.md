# B69: A lost member of a rack group never served again

**Found by** the independent tester of the allocator. Another member had taken the group to a rack that this one
excludes.

## Cause

Members were placed one at a time, and nothing ever moved one for another.

## Fix

A lost affinity group gets a rack that suits all members. If there is none, one member may serve elsewhere, and moves
once there is. A second member does not join it in a rack that a lost member excludes, because [two cannot change rack
together](B163-split-affinity-group.md). In an anti-affinity group, a breadth-first search finds a chain of members that
can each take the next rack. A member stays lost if two others serve in a rack that has no room for it.

## Test

`RelocationTest.AnAffinityGroupReturnsToTheOnlyRackThatALostMemberAllows`, before it got a third member, and
`AChainOfAntiAffinityMembersVacatesARackForALostOne` failed on f9d3b18. The tester's script and its control pass.

## Cost

Healthy members make live moves. While the only rack that one member allows is down, at most one member of its group
serves.
