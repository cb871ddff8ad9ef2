# B842, B843: A request that is refused anyway shrinks elastic tables

**Found by** a tester, on real processes.

**Symptom.** A create with 5 shards in a fleet of 4 switches was refused, after another tenant's four keyed tables had fallen from 65,536 keys to
1,024 (B842). A drain that stayed blocked shrank its elastic shard from 20,000 keys to 100 (B843).

**Cause.** The trial plan was not the plan that the request then made.

| Path | What its trial left out |
|---|---|
| Sharded create | Every shard but the next, and the choice of the rack for an affinity group (B852) |
| Drain | Everything: the allocation shrank to its minimum first |
| Resize that shrinks one table and grows another | That a move holds both tables at their larger size, and needs the quota for that |
| Lost member of an affinity group | That another lost member excludes the rack |
| Any request that had waited in vain for a change in progress | That the change had not ended, so each attempt took another 3% |

**Fix.** `ReclaimForPlans` takes a pure planner of the whole request, and runs it within `FleetMemory::VisitAtMinimum`. Only then does it choose shrinks, for
each shard's switch separately, and none that frees no block. Shards prefer switches that need no shrink. A draining allocation is a donor of its own move.
If only moves of neighbors or of its group can help, it shrinks once those have a plan at the smaller size.

**Tests.** In `tests/allocator/elastic_test.cc`: `AShardedCreateThatCannotFitReclaimsNothing`,
`ShardsOfAnAffinityGroupReclaimInARackThatCanHoldAll`, `AResizeThatCannotMoveReclaimsNothing`, `ABlockedDrainShrinksNothing` and
`ADrainShrinksItsAllocationOnlyUntilItFits` fail at 5569e67e. `AShardedCreateShrinksOnlyWhatEachShardNeeds` and
`ADrainShrinksAnAffinityGroupThatThenFitsAnotherRack` guard what already worked.

**Cost.** 1.4 KB for each switch with surplus blocks, and one count for each array of an elastic allocation.

**Left.** A plan holds no reservation while its donors shrink. Another request can take the room, or the caller can cancel, and the shrink stays.
