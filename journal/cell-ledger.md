# The cell ledger: what waits for a commit

A cell must take 2,000 changes/s over a store whose transactions take milliseconds, and no switch or
client may act on a change that a failover could undo.

## Working state and committed state

| Option | Verdict |
|---|---|
| Change memory only after the commit | One change per transaction, because the next plan needs the last one's blocks. Not built |
| Change memory at once, undo on failure | Every mutation needs an inverse. Not built |
| Change memory at once, discard the whole leader on failure | Chosen |

The only way for a transaction to fail for good is that another replica has taken over, so there is
nothing worth keeping. Mutations form one ordered queue and the store always holds a prefix of it. That
also removes the need for large transactions: a rack failure is one mutation for each switch and one for
each allocation, and a successor that finds only the first few derives the rest, because each residency
names the switch generation that it lives on.

An unknown outcome is settled by sending the same transaction again. No head value repeats, so a
conflict that returns the transaction's own head means that the first attempt was applied.

## One transaction for a resize

A change has two writes: the intent before the switch hears of it, and the completion afterwards.

1. **Answer before the completion commits.** The answer carries a revision that is not durable yet, and
   a successor could give that number to a loss notice, which the client would then ignore as not newer.
   So completions take odd revisions and everything else takes even ones.
2. **That was wrong for creates.** A successor that finds a create in progress, with its switch dead and
   no room elsewhere, fails it and deletes the record, which the client had been told exists. Found by
   rereading the code, and independently by the simulator: 2 of 600 seeds with the early answer, none
   without. Creates then waited for both writes, until
   [cell-core-cost.md](cell-core-cost.md).
3. **Let the completion ride on the next transaction.** In the scripted fleet, 50 resizes now cost at
   most 51 transactions. On real processes (8 switches, 100 resizes/s) etcd took 93 transactions/s
   instead of 117; it was not 200 before because group commit already merged many.
4. **Its cost:** for up to 100 ms the store is behind an acknowledgement, so a successor holds reads
   until its switches have reported.

The effect of step 3 on latency could not be measured. The machine was shared, at a load of 31 to 38 on
32 cores, and four interleaved pairs gave a resize p99 of 64/59, 58/35, 35/21 and 28/71 ms
(before/after). A WAL sync averaged 1.5 to 2.2 ms, a store on tmpfs was hardly better (18 against 19 ms),
and a third of an etcd member's samples were in the scheduler's wake-up paths.

Not tried: two transactions in flight, the second comparing the head of the first. It would save the
wait behind the current transaction and cost etcd more CPU.

## Request results

One key for each result would make a successor read 35,000 keys. Results are appended to 4 KiB pages
instead, which rewrites 2 KiB on average for each. Refusals are stored too: otherwise a delayed copy of
a refused create could succeed after the client had gone on to another cell.

## Cost of the core

`build/bin/cell_core_bench` times the leader alone, at 2,000 changes per simulated second on 48
switches. The machine was shared, at loads of 14 to 63, so only the pairs, run side by side, compare.

| Allocations | Leader time for each change | Store after 30 s |
|---|---|---|
| 700 | 103 us | 7.3 MiB |
| 6,000 | 200 us (82 to 157 us in later runs) | 9.5 MiB |
| 12,000 | 159 us | 11.4 MiB |

| Change, at 6,000 allocations | Before | After |
|---|---|---|
| Records in a hash map, and TTL checks only for allocations that have one: p99.9 of a 1 ms step | 9.4, 10.0, 8.1 ms | 5.4, 4.7, 5.1 ms |
| Sessions keep placements serialized: time for each change | 113, 145 us | 121, 82 us (within the noise) |

A takeover of 6,000 allocations took the successor 109 to 191 ms. The first version of the benchmark
said about 400 ms; it freed the dead leader in the same process just before.

A takeover that stalls for longer than the election timeout never ends: each winner is deposed while
loading. A scripted 1 s stall showed this. The head now counts consecutive unfinished loads, and
followers double their timeout for each.

## A request that ran between two losses

The work list advanced one allocation and at once resumed the requests that waited for it. After a
switch restart, a growth that waited for its neighbor ran before its own allocation was marked lost, and
the planner crashed on a resident that no longer existed. The simulator found it. The list now advances
every woken allocation before it resumes any request.

## Committed is not yet true

Watchers hear of a change when it commits, before the switch has it. That is harmless for a size and
wrong for a token: in a fault run the leader was cut off between the two, every client adopted the new
token, and a healthy switch rejected their capsules until the next leader took over. Clients now see the
old token until the switch confirms the new one, and the old one's grace period starts then.
