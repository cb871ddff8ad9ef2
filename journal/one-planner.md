# One planner

## Problem

Five parts made room, each by itself: a request's move of one neighbor, the consolidation after a refusal, the reclaim of elastic surplus, the evictions for
drains and lost allocations, and the loop over shards. Each chose one step, and planned again after it. In fleets that were 40% full, one create caused 580 moves and
was never granted, two undid each other's moves, and surplus blocked every move. See [the bugs](bugs/B845-B951-separate-planners.md).
The last commit with those planners is 6fbea85b.

## Options

| Option | Result |
|---|---|
| A patch for each of the twenty bugs | Not built. Each pair of the five parts would need a rule |
| One step at a time, with a lock on the switch that is being emptied | Not built. The old evictions had that lock. A step that fits says nothing about the next, so shrinks would still be for nothing |
| Plan on real block maps | The old trial states did. Each changed the fleet's memory and restored it, and a layout for each displaced allocation costs time for each block |
| Plan the whole goal on counts for each stage, and reserve it | Chosen. Any free block serves, so counts decide everything. Blocks are chosen when a step starts |
| Let a move use the room that an earlier one vacates | Not built. The moves would need an order, so one busy allocation would hold up the rest, and the shrinks could not come last |
| Store plans in the ledger | Only the committed plans of requests: see [B1000](bugs/B1000-failover-wastes-shrinks.md). The finished moves of any other already shorten the next leader's plan |

## Design

- `PlanRoom` is pure. Each switch keeps running totals of its surplus, pending releases and reservations, so a trial state is one pass over the switches.
- A *target* is a switch for one shard, and a *displacement* is a set of its residents whose departure makes room. With up to eight candidates every minimal set is listed.
  Otherwise there are two greedy ones, largest first and smallest first. The search combines targets, and then assigns destinations, first without backtracking.
- An `ActivePlan` holds one reservation for each step, and its owner advances it: a waiting request, a lost or draining allocation, or a move group. It checks every step
  each time, and a broken plan is replaced in the same event.
- The first shrink commits the plan. Shrinks are chosen late, for all committed plans of a switch together, so a burst of 2,048 creates takes at most three.
- A lost allocation or a drain may preempt the series of a queued request, unless that is committed.
- A request without a queue timeout still moves at most one neighbor. Waiting for a series would grant it (K23), but would end that promise.

## Bounded work

The search counts its work in the units of [the leader's meter](bounded-work.md). A search may use 2,000 units to list and 2,000 to choose, the last one for a series 8,000 each, and
one call 24,000 in all. Searches for a series that fail are spaced so that they take a tenth of the leader's time, so most refusals search only for one move.

`refusal_benchmark` asks for a whole switch beside 30,000 allocations, a third of them elastic. Medians of 101, on a host with a load of over 100:

| Switches | One move | With a series |
|---|---|---|
| 48 | 0.02 ms | 1.5 ms |
| 2,048 | 0.6 to 0.9 ms | 1.8 to 5.0 ms |

The first version gave both searches for a series 8,000 units. With 2,048 switches, the one without shrinks left the other none.

Three more runs at a load of 90 gave 0.01 to 0.02 and 1.1 to 1.5 ms with 48 switches, and 0.7 to 0.9 and 4.0 to 5.3 ms with 2,048. The target of 1 ms is met without a series, and missed with one.

## Refusals under growth

`aging_benchmark` runs the production cores on 48 simulated switches without traffic. Tenants fill 60%, and then grow to the target at 40 changes/s for 60 s. A burst is 3,000 changes at 1,000 a second
before 30 s of that. Each figure sums seeds 1 to 3 and three size distributions. The target is no refusal below 80% full, and under 2% at 90%.

| Joins and growths refused | Up to 79%, before | After | Up to 90%, before | After |
|---|---|---|---|---|
| At 40 changes/s | 2 of 12,133 | 0 of 12,204 | 3 of 13,703 | 0 of 13,637 |
| After a burst | 0 of 5,520 | 0 of 5,626 | 1 of 5,397 | 0 of 5,812 |
| After a burst: a whole switch, each second | 3 of 270 | 0 of 270 | 29 of 270 | 0 of 270 |
| During the burst | 50 of 15,111 | 1 of 15,113 | 201 of 16,786 | 25 of 15,909 |

With a queue timeout of 5 s, the last three rows had no refusal before either. "After" has [the wait for the spares](bugs/J26-refusal-while-spares-are-emptied.md). The slowest request at 40 changes/s took 0.2 s before, and 1.1 s after.
Real processes were not measured again, nor was the neighbors' latency.

## The oracle

`tests/support/room_oracle.h` draws fleets of two to five switches with up to four allocations each, with elastic sizes, rack constraints and shards. It tries every set of switches
and every destination of their residents, where no switch both loses and receives one. Its allocations have an array in every stage. Other shapes are checked only for safety, by the simulator.

| Test | Cases | Checks |
|---|---|---|
| `RoomPlannerTest.WhateverFitsASmallFleetGetsAPlanThatRuns` | 3,000 | No plan only if the oracle has none. Each plan runs on real block maps, in reverse order, and its shrinks free exactly what is missing |
| `RoomPlanTest.WhateverFitsASmallFleetGetsItsRoomAndNothingElseChangesAnything` | 150, on simulated fleets | The same for queued creates and growths, drains and losses. A refusal changes no version, and moves end |

The first found that the shrinks of equal donors freed one row of blocks too many.

## Next steps

- Rack groups that change their rack are still planned in `group_moves.cc`, which uses `PlanRoom` only for room on one switch. A goal with several demands would replace it (K18, B368).
  K18 also needs a move group with several destinations.
- A fleet without spares still refuses a request that needs a series and has no queue timeout (K23).
