# Bounded work in the leader

## Problem

The ledger's thread ran each event to its end. An event that touched every record of a tenant, a switch or a queue took 0.7 s or more. No renewal left
meanwhile, so the leader was deposed before it had committed anything, and its successor began again ([B732, B733, B844](bugs/B732-B733-B844-unbounded-events.md)).

## Options

| Option | Result |
|---|---|
| Renew from another thread | Not built. The leader would keep its role while it answers nothing, and notices would still wait |
| Mark all losses in memory in slices, and hold every request meanwhile | Not built. At 6 to 15 us a record, 100,000 records hold other tenants for over 1 s, and their writes then queue behind 100,000 others |
| Limit each loop by a count | It was there: 32 queued attempts in a tick. One attempt took 10 to 15 ms |
| Jobs in slices, and a loss that is derived until it is rewritten | Chosen |

## Design

- A `JobQueue` takes single steps of all jobs in turn. A `WorkSlice` ends after 8,000 units of counted work or 3 ms. The count keeps the simulator
  deterministic, and the clock covers steps that are dearer than their count.
- The queue limits the jobs' own uncommitted writes to two slices. A limit on the ledger's whole backlog would let a burst of requests starve a loss.
- No job has stored state. A new leader finds a failed switch's records by their generation, and a tenant's update is repeated by its caller or the `PolicyReconciler`.
  So the ledger's format is unchanged, and a leader of 0.3.0 finishes what a newer one has begun.
- An idle allocation's loss is a function of its record and its switch's record. The notices are sent from that, ahead of the rewrite. A get, list or change first
  stores the loss of its own record, so nothing else needs a second view of it.
- The failed switch may rejoin and get a lease, but gets no allocation until the job ends. Only a switch with allocations overwrites its `loss_reason`, so every
  leader derives the same revision. After a removal the loss skips that revision.
- The `Relocator` pauses until all losses are recorded. It needs every reservation, places the largest first, and moves members of groups, which may be on the failed switch.

## Measurements

Three cores of a busy host ran 22 switches, 3 allocators and their etcd members. One run each. A *turn* is all events between two sends, in CPU time of the ledger's thread.

| Case | 5569e67e | Now |
|---|---|---|
| 48 switches, 720 elastic allocations, 40 queued creates: a resize | 0.5 s median, 3.4 s at most, 9 to 13 elections | 10 ms median, 29 ms at most, no election |
| Update of a tenant with 120,000 allocations | Never ends, 21 elections in 72 s | Ends, no election |
| The same with 100,000: duration, longest turn, a neighbor's slowest resize | | 17 s, 17 ms, 0.34 s |
| 10 of 22 switches with 100,000 allocations fail with the leader: `lost` | 8.2 s and 4 elections, or never | 1.4 s, one election |
| The same with room for all: all are placed, longest turn, a neighbor's slowest resize | | 26 s, 23 ms, 0.37 s |
| The takeover in that run | | 145 ms |
| `liveness_bench --switches 2048`, in simulated time: all told, all serve | 1.37 s, 2.85 s | 1.38 s, 3.05 s |
| Its longest steps: the takeover, and the tick with 512 failures | | 138 ms, 41 ms |

The first version left the placement in bulk as it was. That held every request, and the neighbor's resize took 7.4 s. The hold now ends after 400 ms unless memory is short.

## What the count found

With 45,000 allocations, against a bound of 40,000 units for an event:

| Event | Units or time | Fix |
|---|---|---|
| Sorting lost allocations by size, and listing those of one switch | 96,000 to 153,000 | Indexes |
| A page of a list during a mass loss | 55,000 | Shorter pages meanwhile |
| The shares of 9,000 elastic allocations on one switch | One event, unbounded | A job |
| The search for a neighbor to move, among 45,000 small ones | 16 ms for each attempt, found by timing | Each switch knows its largest resident |

Reading the code found three more: the expiry of allocations, that of tokens, and a follower that indexed all allocations of a failed switch again.

## The next walls

- A takeover visited every record and stored result: 145 ms at 100,000 allocations. [Followers now keep those indexes](bugs/B950-takeover-visits-every-record.md), but not those of the tenants.
- Some events are bounded only by a switch's 10,240 allocations: a traffic report, a failure, and a complete `Configure`. Ten failures in one tick add up.
- The count covers records, attempts and trial states, not the residents that the planner reads. A search for a neighbor or an eviction still reads all
  residents of a switch that has both a large one and thousands of small ones, and a rack group's plan reads all its members.
- The longest turn is about twice the target of 10 ms on this host. A turn holds the follow-up of a whole transaction besides a slice.
