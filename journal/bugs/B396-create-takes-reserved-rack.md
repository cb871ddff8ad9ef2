# B396: a create took the rack of a lost member of its group

**Found by** the independent tester who checked request histories. A repair of [B368](B368-requests-overtake-lost-allocations.md)'s fix caused it.

**Symptom.** A switch with one member of an anti-affinity group restarted. A queued create of that group got its rack, and the member stayed
lost in an almost empty fleet.

**Cause.** A lost allocation with reserved blocks waits for a tick, and the reservation did not cover its rack. Creates could likewise start
a lost affinity group in another rack.

**Fix.** The rack of the reservation is excluded for the other members of an anti-affinity group. It is also the rack of a create
whose affinity group has no member with a switch. A create respects that rack also while the switch is down, once the member is fenced and has found no other.

**Rejected.** Placing group members at once would bring back the long step for thousands of them, and would miss a member that is not fenced yet.

**Regression.** The independent reviewer found that a drain or removal of the switch did not wake the queue. It now does, which
`AQueuedCreateGetsTheRackOfALostMemberOnceItsSwitchIsGivenUp` checks.

**Test.** The three tests `LostReservationTest.NoCreate...` fail without the fix. The tester's scripts for both kinds of group pass.

**Cost.** Such a create is refused or queued where it would have displaced the member, until the member has a switch or is deleted, or its switch is removed.
