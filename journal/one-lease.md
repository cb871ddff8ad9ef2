# One lease, granted by the leader or by a majority of the fleet

## The problem

A switch needed two leases. The *witness lease*, from three of five peers, fenced it. The *cell lease*, from the leader or half of its cell, stopped it when it was cut off
together with its witnesses ([B143](bugs/B143-lost-epoch-in-partition.md)). The second had grown two stages of exclusion in probes, conditional grants, a list of unaware
switches in each record, and a count of removed peers. The last commit with them is ca6be102. Measured before this change:

- After a quarter of 256 switches lost power, one of the 64 had lost most of its witnesses, and its 22 allocations got no new switch. With independent failures that is 10% of them.
- After a whole cell lost power, no tenant got `lost`, because the cell's own majority was the only one that counted.
- An idle switch exchanged 82 datagrams/s, of which 50 were for the witness lease, although the leader granted a lease anyway.

## The bound

A lease quorum and a fence must intersect. So whoever holds the leaderless lease of a switch can also make it unfenceable by failing with it. To survive *any* quarter of the racks,
a lease must depend on more than a quarter of them: 129 racks at 2,048 switches. That needs either as many messages for each renewal, or aggregation.

## Options

| Grantors | Messages without a leader | A random quarter of 512 racks leaves a switch unfenceable | Verdict |
|---|---|---|---|
| 5 for each switch | 40/s | Always (10% of 512) | The old witnesses |
| The nine voters | 2,048 subjects on each | 5% | Too likely |
| 64 for the fleet | 2,048 subjects on each | 1 in 1,200,000 | Simplest, but a grantor's traffic and membership grow with the fleet |
| **64 for each cell, from the whole fleet** | About 64 subjects on each, at most 512 | 1 in 40,000 | Chosen |
| Counts aggregated by cell | About 95 peers | Never | Not built. An aggregate has no age for each subject, so every fence waits 1.34 s from the election, which exceeds 2 s |

The probabilities are hypergeometric, not measured. Taking every 32nd switch would be exact for adjacent racks, but all grantors would then be in every fourth rack, which is a plausible
power domain. One pseudorandom switch from each of 64 ranges keeps the first property without the second.

## The design

- The leader's grant suffices, so with a leader there are no lease messages, and the second socket for deferred datagrams is gone.
- An exclusion is committed state, and reaches the grantors in a Configure. Nothing is repeated in probes, so no limit of 200 can lift one early, and a new leader inherits it.
  It begins at 1.15 s, after the longest harmless pause, which ends B332. It costs one more commit, within the 0.19 s until the lease ends.
- A loss notice follows the fence, so "down" and "fenced" are one state outside a recovery. That ends B135: a deletion after a notice waits for nothing.
- The quorum counts registered switches. The last survivors of a staggered power loss are no quorum, so they need the leader, and it can announce their loss (B255).
- A new leader must tell a dead switch from one that it has not heard yet. So a switch without probes asks four grantors every 120 ms, and their ages replace the witnesses' reports.
- A new leader counted from when it first saw its predecessor's last head. If etcd's leader died too, that is after etcd's election: with a failover of 0.72 s the notices came at 2.03 s.
  It now counts from the head before, plus the difference of their billing times, which one monotonic clock measured.

[leases.pml](../spec/leases.pml) has 2.7 million states, and each of its seven safeguards is necessary. With a delayed Configure for all three grantors the search did not end in 150 s.

## What it costs

- While half of the fleet is down, the others pause without allocators. Before, the quorum shrank with each failure.
- If a second failure makes the silent switches a majority before the first is declared down, neither gets a notice. The conditional grants covered a part of that window, at the price of B332.
- A former switch ends its redirect at once only if the failed switch is one of its grantors, as every switch is in a fleet of up to 64. Otherwise the redirect expires.

## Results

`liveness_bench` simulates cells of 64 with 15 allocations on each switch. It was built with `-O1` and ran on a busy machine, and the simulated switches share the leader's caches.
Simulated time does not include the core's time. The fault is an adjacent quarter of the racks, together with the leader.

| Switches | Idle core, ms/s | All told, simulated s | Core until then, with the takeover, s | All served, simulated s | Datagrams/s that a switch sends: with a leader; without; the most |
|---|---|---|---|---|---|
| 64 | 2.5 | 1.34 | 0.02 | 1.38 | 10; 182; 184 |
| 512 | | 1.33 | | 1.61 | 10; 214; 467 |
| 2,048 | 66 and 80 | 1.38 | 0.80 and 0.85 | 2.51 | 10; 217; 715 |

The figures without a leader are with a quarter of the grantors down. A profile of the fault showed 0.35 s in moving the entries of the table of switch memory, which each failure erased and
inserted again. They are now cleared in place. That change was not timed by itself.

## Link shards: not built

Probes and heartbeats still pass through the leader's thread, which is most of the idle cost. The lease rule suits a thread that keeps steady switches away from it: a grant needs only the
start time of the last commit, and the head lists only the switches that have missed a probe. So a shard could answer for a switch until a heartbeat differs from the last or is missing.
