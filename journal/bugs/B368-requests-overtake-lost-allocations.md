# B368: creates took the memory of lost allocations

**Found by** the independent tester of the operator's tools.

**Symptom.** After a power loss, a recovery or the restart of one switch, new or queued creates were granted, and up to 91 acknowledged
allocations stayed lost with every switch up.

**Cause.** [B136](B136-waiter-overtakes.md)'s order held only for the first 64 lost allocations of a tick. A restarted switch was also free one commit before
its lost allocations could be placed.

**Fix.** A lost allocation reserves the room that it had on its former switch, until the leader has tried it there. Any other memory that is
freed goes to all lost allocations that fit before a request runs. Only failed attempts are limited, to 64, and an allocation that is larger
than any free room takes none.

**Rejected.** Holding requests while any allocation is lost would stop a cell for one that cannot be fenced or placed.

**Test.** `RelocationTest.NoQueuedCreateTakesTheMemoryOfLostAllocations` fails without the fix, for a restart and for a replacement.

**Cost.** Reserved blocks show as used, and stay so while the allocation waits for the fencing of another switch. A record that a leader of
release 0.2.0 has declared lost reserves nothing. One step of the leader can place more than 64 allocations on a switch that replaces theirs.
The first version did so for a returning switch too, which delayed other changes by 0.6 to 1.2 s with 5,000 allocations. Those with a
reservation now wait for their tick, and the longest delay in one run was 38 ms.
`LostReservationTest.AChangeDoesNotWaitForThePlacementsOnAReturningSwitch` fails without that.

**Second case.** The independent reviewer of this fix found that a member of an affinity group gave up its room when it was tried while the
group was in another rack. A member of an anti-affinity group did so while another held its rack. Either now keeps the reservation until every
step has failed with no switch down, and a plan for the whole group counts that room as the member's. The one serving member of an affinity group
moves back as soon as a returning switch lets the group fit, before any request runs. Three more tests of `LostReservationTest` and the last of
`tests/faults/test_request_known_issues.py` fail without this. The cost is that the room can stay reserved for as long as a switch is down.
Keeping it without a limit was rejected: two groups could each reserve the room that the other needs. The independent reviewer found that the room
was also kept for a drained switch. It no longer is (`NoMemberWaitsForADrainedSwitch`). A failover also restored a reservation whose room had been taken, and the member kept it.
It now must still fit (`AFailoverRestoresNoReservationWhoseBlocksAreTaken`).

**Third case.** Two members that had got another rack kept the group there, so a third stayed lost. A lost member now starts a
[move group](K18-blocked-drains.md) once its former switch is no longer down. The two tests named `AMemberReturnsAfter*` were expected failures and pass.

**Still open.** A member that serves in another rack reserves nothing in its former one, so a request can take that room before the group
fits there. Reserving it would hold a serving allocation's memory twice for the whole outage. No rack then has room for the group, and a member stays lost
until memory is freed. `AGroupThatCannotReturnGivesUpItsBlocksOnceEverySwitchIsUp` is the expected failure.

The waiting member also keeps its room from other lost allocations, until the switches that are down return, or are drained or removed. Yielding it to them
was built and dropped: the allocations of the switch that returns next took the room, and the member stayed lost for good.
`AWaitingMemberYieldsItsBlocksToAnotherLostAllocation` is the expected failure.
