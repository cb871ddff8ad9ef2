# B1030: A series that had expired blocked its tenant's retry

**Found by** a tester of [the planner](../one-planner.md), which caused it. A create needed 64 moves, and expired after 45 with the queue timeout that its refusal had advised. The retry got no move.

**Cause.** The advice took 20 ms for a move, which is the minimum. The `MoveBudget` charged the 45 moves as wasted, and an overdraft lasted up to 330 s.

**Fix.** A plan that is no longer than the rest of the tenant's last one is always allowed. Each such move shortens the rest, so those moves end too. An overdraft lasts 10 s at most,
and the refusal names it. The advice is 100 ms for a move. The burst fell from 32 moves to 16, since a long series no longer needs it.

**Tests.** `RoomPlanTest.ARetryContinuesALongSeriesThatHasExpired` and `RetriesWithoutAQueueTimeoutFinishALongSeries` fail without the fix.
