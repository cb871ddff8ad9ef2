# B299: a failover billed the offset between two wall clocks

**Found by** the independent tester of the operator's tools. One allocator's clock was 600 s ahead.

**Cause.** A new leader bills the time since each usage page was written, and took that from its own wall clock and the writer's.
An offset was added at every failover in one direction, and never taken back.

**First fix.** The leader billed the smaller of the ages on its wall clock and on the fleet's clock. Both jump when a wall clock steps ahead of all others,
so a step just before a failover, or during an outage of the allocators, was still billed.

**Fix.** Pages have the time of the steady clock of [B341](B341-durations-follow-wall-clock.md), which the switches keep during such an outage.

**Remaining.** If every allocator and the switches of the first cell to resume have restarted, only wall clocks know the length of the outage. Lost allocations
are billed too, so a step ahead cannot be told from a longer outage, and is billed once.

**Test.** `UsageTest.AClockThatStepsAheadDuringAnOutageAddsNoWordHours` and `test_step_during_an_outage_of_the_allocators_is_not_billed` fail without the fix.
`AClockThatStepsAheadWhileEveryNodeIsOffAddsNoWordHours` is the expected failure.

**Cost.** One field in each page.
