# B69: A lost member of a rack group never served again

**Found by** the independent tester of the allocator. Another member had taken the group to a rack that this one
excludes.

## Cause

Members were placed one at a time, and nothing ever moved one for another.

## Fix

A blocked member moves its whole affinity group to a rack that suits all. In an anti-affinity group, a breadth-first
search finds a chain of members that can each take the next rack. Holding the first member back instead would have kept
it lost for as long as the rack is down.

## Test

`RelocationTest.AnAffinityGroupReturnsToTheOnlyRackThatALostMemberAllows` and
`AChainOfAntiAffinityMembersVacatesARackForALostOne` fail on f9d3b18. The tester's script and its control pass.

## Cost

Healthy members make live moves. See also [K18](K18-blocked-drains.md).
