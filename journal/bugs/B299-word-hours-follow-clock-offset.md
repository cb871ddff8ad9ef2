# B299: a failover billed the offset between two wall clocks

**Found by** the independent tester of the operator's tools. One allocator's clock was 600 s ahead.

**Cause.** A new leader bills the time since each usage page was written, and took that from its own wall clock and the writer's.
An offset was added at every failover in one direction, and never taken back.

**First fix.** The leader billed the smaller of the ages on its wall clock and on the fleet's clock. Both jump when a wall clock steps ahead of all others,
so a step just before a failover, or during an outage of the allocators, was still billed.

**Second fix,** last in 4acd51a. Pages had the time of the steady clock of [B341](B341-durations-follow-wall-clock.md), which the switches keep during such an outage.

If every allocator and the switches of the first cell to resume had restarted, that clock began again at a wall clock's estimate. A step of 600 s
was then billed as 600 s. The same held for the time that a destination cell added to a move between cells.

**Fix.** Each ledger has its own billing time in its head. A leader advances it with its monotonic clock while the store is confirmed. A follower
that campaigns without a cold start adds the time since it observed the last head. The intervals are disjoint, so the sum is a lower bound.
The clock stands still in a cold start and a halt, which replaces the restart of accruals after a recovery (B224). A destination cell bills from its
takeover, so `commit_time_us` and the relay of unconfirmed exports (B284) are deleted. Each of these events counts as a [gap](K12-usage-at-failover.md).

| Option, not built | Why not |
|---|---|
| A new leader bills only from its election | Pages are written every 5 to 10 s, and each failover would lose that much |
| Give each run of the steady clock an ID, and bill within one ID | It must travel through probes, heartbeats and moves, and a delayed probe still shifts the clock |

**Test.** `UsageTest.AClockThatStepsAheadWhileEveryNodeIsOffAddsNoWordHours` was the expected failure. `AClockStepDuringAMoveBetweenCellsAddsNoWordHours` covers moves.

**Cost.** One field in the head. An outage of all allocators is not billed, even if the switches keep serving.
