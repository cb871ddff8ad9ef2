# B299: a failover billed the offset between two wall clocks

**Found by** the independent tester of the operator's tools. One allocator's clock was 600 s ahead.

**Cause.** A new leader bills the time since each usage page was written, and took that from its own wall clock and the writer's.
An offset was added at every failover in one direction, and never taken back.

**Fix.** Pages also have the time of the fleet's clock, which the replicas share. The leader bills the smaller of the two ages.

**Remaining.** Both clocks jump when the new leader's wall clock steps ahead of all others. If that happens between the last write of a
page and the failover, the step cannot be told from an outage of that length, and is billed once.

**Test.** `UsageTest.AFailoverToAReplicaWhoseClockIsAheadAddsNoWordHours` fails without the fix. The next test is the expected failure.

**Cost.** One field in each page. After wall clocks were set back, the fleet's clock does not advance while no allocator runs, so such an outage is not billed.
