# The control front end

## Tenant records

Every call needs its tenant's record, and a rotated credential must fail on every replica once the
rotation returns. Compared by reasoning:

| Option | Cost |
|---|---|
| Read the record for each call | One more etcd round trip, which is most of a change's latency (below) |
| An etcd watch | Says nothing about how stale the cache is |
| All records behind one head key | Creating 20,000 tenants is serial, or needs its own group commit |
| **A cache under a 250 ms lease; a writer waits out the lease** | Changing a tenant takes 0.3 s. Calls and creations pay nothing |

A deleted tenant leaves a record. Otherwise a delayed copy of its creating transaction, which compares
"absent", would bring it back with its old credential.

## Quotas and retries across cells

A quota shared by cells needs either a transaction across cells or reservations that a crash can leak.
Instead a tenant with a quota grows only in its home cell, where one leader counts exactly. The cost is
that such a tenant cannot outgrow one cell.

A create call that falls over to another cell must not be granted twice when it is repeated after the first
cell has room again. Cells store refusals like any result, and the order of cells is fixed, so a repeat
walks the same path. Each refusal costs a transaction.

## Where the time goes

One run with temporary timers, 8 switches and 40 resizes per second, on a shared 32-core VM at a load
average of 33. Medians: 14.2 ms at the client, 10.3 ms in the front end, 10.0 ms in the cell, 6.9 ms for
an etcd transaction, 0.17 ms to plan. A bare `fdatasync` took 0.56 ms, and moving the store to tmpfs
changed the client's median by less than the noise (5.9 to 7.4 ms against 7.0 to 10.0 ms, in quieter runs). A
profile of the replica was flat, with the kernel's wake-up paths on top.

| Tried, at 400 resizes per second, two runs each | etcd cores, three members | Resize p50 |
|---|---|---|
| `GOMAXPROCS=32` | 1.60, 1.46 | 16.2, 18.2 ms |
| **`GOMAXPROCS=4`** | 1.57, 1.40 | 16.1, 13.6 ms |
| `GOMAXPROCS=2` | 1.36, 1.37 | 20.1, 14.1 ms |
| `GOMAXPROCS=1` | 1.12, 1.03 | 15.5, 16.8 ms |
| `GOMAXPROCS=1`, `GOGC=400` | 1.15, 1.15 | 12.5, 15.2 ms |

One processor saves a quarter of the CPU time, but a large read would share it with the Raft heartbeats.
Latency differences were within the noise, as was sending calls straight to the etcd leader.

## Overload

With 1,008 switches, 20,000 tenants and twelve load hosts that each watched and listed everything, the
allocators collapsed: resize p99 was 24 s, and one event loop stayed busy for minutes after the clients had
left. Three things fed on the delay, and all were changed together, so their separate gains are unknown.

| Cause | Change |
|---|---|
| A forwarded call was resent every 300 ms, and each copy that arrived after the answer ran again | The interval doubles, and an answered call is remembered for 1 s |
| Clients and the store client hedged against peers that were only slow | A client waits 4 s on a replica that answers other calls. The store's delay follows its latency |
| Each full list and each watch's first list was built on the event loop, for each caller | Callers share a list, lists are paced by size and built on other threads, and watch updates are batched |

The next run at that size no longer collapsed before a fault, but all three event loops were saturated.
These changes followed, measured with `control_bench` on the shared VM at load averages of 20 to 50. Most
are one run each, so only large differences mean anything.

| Change | Workload | Before | After |
|---|---|---|---|
| gRPC sends, store sends and audit formatting on other threads; a busy client spreads its calls | 16 cells: 20,000 creates | 10.4 s | 5.6 s |
| | Resize p50 and p99 at 2,000/s | 12 and 79 ms | 18 and 60 ms |
| jemalloc; `malloc` and `free` were 26% of the loop | One cell offered 6,000/s: resizes completed in 2 s | 4,061 and 3,342 | 5,729 and 5,937 |
| Calls wait while a new leader loads, then enter in 3 ms slices | 6,000 tenants: longest call around a kill, median | 1.38 and 1.46 s | 1.75 and 1.80 s, with jemalloc |
| 128 calls accepted for each turn of the loop, not 16 | The same | 1.80 s | 1.39 s |

Waiting and slicing were meant to shorten the backlog, since every pending call had been resent each 10 ms
during a takeover. They did not: the limit on accepted calls then held the drain to little more than the
arrival rate. They stay because a backlog can no longer delay a renewal. What remained was one thread for everything, with too little headroom at 2,000/s to clear 0.8 s of backlog quickly.
[allocator-scale.md](allocator-scale.md) continues from there.

## A slow watcher that was never dropped

The test of a watcher that stops reading failed once: it got all 10,000 records. The guess, that flow-control
buffers had absorbed them, was wrong: normally 48 records pass. Neither 24 repetitions under load nor pausing the
replica reproduced it. Stopping only its front-end or its bus thread for 0.3 to 0.7 s did, in 4 of 4 runs. The
stream then took thousands of changes in one update, and an update that waits for the watcher did not count toward
the limit of 8,192. An update now holds at most 1,024 changes, and the same stalls end the stream in 4 of 4 runs.

## Creates that outlive their tenant

`DeleteTenant` removed the allocations that had been granted when it read the cells. A create could commit later:
from the admission queue, from another replica's router, or from a backlog that was sorted by the clients' stated
ages. That order also let a tenant overtake others, so a backlog is first in, first out again.

A record of each deleted tenant in each cell would refuse such a create, at the cost of a transaction in every cell
and of records that need an expiry. Instead each replica, which already read the tenant of each new allocation to
fill its cache, deletes the allocation if that tenant is gone. This also repairs a deletion that was interrupted. The
price is that the create may be acknowledged first.

The record of a name held only the ID of its last deleted tenant, so an orphan stayed if the name was deleted again before
the grant. A list of deleted IDs would grow without bound, and "any ID but the current one" would delete live allocations
after a stale read. The tenants of one name now get ascending IDs, and every ID up to the last deleted one counts as
deleted. A replica whose reserved IDs are too low discards them, at most 63.
