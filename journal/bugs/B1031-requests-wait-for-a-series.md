# B1031: Other tenants' requests waited for a series of moves

**Found by** a tester of [the planner](../one-planner.md), which caused it. Calls without a queue timeout waited for 3.2 s, and were then refused.

**Cause.** A request waited up to 6 s for any reservation in its way. That rule was made for the reservation of one move, and a series holds its room for seconds.

**Fix.** The room of a series counts as taken, so such a request is refused or queued at once. If the series is then cancelled, that refusal was needless.

**Test.** `RoomPlanTest.NoRequestWaitsForTheRoomThatASeriesHasReserved`.
