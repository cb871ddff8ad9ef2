# B845 to B851, B853, B854, B716, B831, B951: Separate planners undid and blocked each other

**Found by** testers, on real processes. B951 was found by a review of the fix of [B842](B842-B843-refused-request-shrinks-elastic-tables.md).

**Cause.** Each part planned one step by itself, and nothing reserved the room of a shrink or of a series of moves. [One planner](../one-planner.md) replaces them.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B951 | An elastic table dropped keys for a request that was cancelled or lost its room, or shrank too far | No reservation, and six fixed fractions | The room is reserved, and the first shrink commits the request. That also holds its quota and rack group. Shrinks free the missing blocks |
| B845 | Surplus kept an allocation lost, blocked a drain and refused a queued create | Moves used only free memory | One plan has both |
| B846 | 200 small neighbors did the same | A series had at most 64 moves | Work bounds it, at about 1,500 moves |
| B847 | A sibling took a lost shard's switch | The reservation had blocks, but not the shard set | It has both, and a plan may move a sibling |
| B848 | A sharded create caused 580 moves | Each shard's moves filled the previous shard's switch | One plan for all shards |
| B849 | Two queued creates undid each other's moves | No reservation | Reservations |
| B850 | A later refusal stopped the moves for a queued create | One stored shortage for each tenant | The request owns its plan |
| B851 | The same move failed six times | Only drains remembered a failure | `FailedMoves`, for every plan |
| B853 | A burst of creates was refused during a shrink | All waited in one donor's limited list, for 3% at a time | Each has a plan, and they share shrinks |
| B854 | The repeat of an interrupted sharded create was refused | It waited 100 ms for the deletion of its own shards | It waits up to 6 s, also for switches that the new leader has not heard |
| B716 | A tenant's refusals moved its neighbors without end | No limit | `MoveBudget` |
| B831 | A drain that shards blocked blamed the racks | One message for every filter | One for each |

The first fix of B951 kept the commitment in memory. Its fault test pauses the only switch, so the leader stepped down, and its successor granted the cancellation.
The ledger now has a deadline of 15 s for each such request.

**Tests.** Those in `tests/faults/placement` were expected failures. `tests/allocator/room_plan_test.cc`, `tests/placement/room_planner_test.cc` and
`ShardTest.TheRepeatOfAnInterruptedCreateWaitsForTheSwitchesOfItsShards` are new.

**Caused (B1001).** A resize that shrinks one table and grows another may have to move first, and then shrink before it grows. That no longer reclaims surplus on the
other switch, because a plan cannot hold its room between those two steps. `RoomPlanTest.AResizeThatMustMoveAndThenShrinkBeforeItGrowsReclaimsSurplus` is the expected failure.

**Left (B1000).** A reservation ends with its leader, so after a failover another request can take the room first. A switch of the plan can also fail after the shrink.
`ShrinkTest.ANewLeaderKeepsTheRoomOfAShrinkForItsRequest` is the expected failure.

**Left (B846).** `ScaleKnownIssueTest.ALostAllocationGetsASwitchThatThousandsOfSmallOnesMustLeave` is the expected failure: 500 moves are planned, and 2,000 are not. They are with ten times the search work.
