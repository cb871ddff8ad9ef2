# B1000: elastic allocations dropped keys for a request that was refused after a failover

**Found by** the author of [the planner](../one-planner.md), as the rest of B951.

**Cause.** A plan's reservations ended with their leader. Another request could take the freed room, the quota or the rack before the repeat arrived.
The repeat was also refused if its queue timeout had passed, or if its replica was overloaded.

| Option | Result |
|---|---|
| Store the request, and let the next leader run it | Not built. It would run without a caller, perhaps for a tenant that has been deleted, or after later resizes that a leader of 0.3.0 has granted |
| Store the plan in the result pages, beside the old deadline | Not built. Those entries outlive their requests, so a takeover would visit all recent ones |
| A record for each committed plan | Chosen |

**Fix.** `CommittedPlans` writes `plans/<request>` before the first shrink, and deletes it after the grant or the refusal. A new leader restores the reservations when it loads the ledger, before any
decision, and keeps them for the retry window of 12 s. The repeat continues the plan, and skips the checks of overload, quorum and queue timeout, as the first copy would have.
A request that gets `UNAVAILABLE` leaves its plan in the same way. This replaces the `reclaim/` entries of the result pages, which no release has. Their last commit is 67ddfd27.

**Upgrade.** The format version stays 2. Release 0.3.0 ignores the key, so a record can outlive its request under such a leader. The next leader deletes it if the request has a result,
and otherwise after 12 s. It reserves no step whose switch is down, or has got a shard of the same set.

## A failed switch: inherent

Take a request for two shards, on switches A and B that are full of elastic surplus.

1. No word is granted twice, and the donor's rows have nowhere else to be. So A drops its keys before the request is granted.
2. B can fail at any instant after that and before the grant, and nothing before the shrink distinguishes that run.
3. Without B nothing fits, so the request is refused, or waits for ever.

With one switch, its failure loses those keys anyway. What is left needs a plan on several switches, and is minimized:

- All switches shrink at once, and only after every move that needs no shrink.
- No shrink begins while a destination is silent, or, new, the switch that the requester leaves.
- A broken plan is replaced in the same event. Now the request also waits 4 s for another, which covers the restart of a crashed switch.

A drain's plan is still not stored. A drain is never refused, and the next leader plans it again with the freed blocks, unless a request has used them.

**Tests.** `tests/allocator/committed_plan_test.cc`, and `RoomChurnTest.FailoversLeaveNoReservationAndNoStoredPlan`, which also passed 60 seeds.
`FailedSwitchTest.ARequestThatIsRefusedAfterASwitchHasFailedShrinksNothing` is the expected failure of the inherent case. The wait of a restored plan for the deletion of half-stored shards has no test.

**Cost.** One write and one deletion for each request that causes a shrink. If its caller has left during a failover, the room stays reserved for 12 s. A refusal after a broken plan comes 4 s later.
