# The allocator at 1,000 switches

The target is `switches-1000.toml`: 20,000 tenants and 2,000 changes/s on one 32-vCPU VM, with resize p99
under 50 ms, a failover under 1 s and notices within 2 s. It started at 1,477 changes/s and 1.1 s.
`switches-200.toml` had a p99 of 881 ms at only 400 changes/s.

"Shared" below means reserved cores of a VM whose other cores were compiling. Such runs vary by a factor
of 1.5, and most rows are one run. Other work on the cell, the switch and the etcd client went in
between rows; [change-latency.md](change-latency.md) and [cell-core-cost.md](cell-core-cost.md) have it.

## The first guess was wrong

The known cause was that one event loop ran everything and stayed at 100% on separate machines. On one
machine it was not busy at all. `/proc/PID/task/*/schedstat` showed it running 12% of the time and
waiting for a core 80% of the time, in quarter-size copies of both workloads. The generator spun on
half of the cores, and the switches filled the rest. So there were two problems: the control plane needed
cores of its own, and it needed less of them, about 6 ms of CPU for each change at first.

Run-queue wait by thread stayed the most useful measurement. The profiles were flat throughout.

## Threads

`control_bench` at 2,000 resizes/s on 8 shared cores, p50 and p99:

| Build | 16 cells | One cell |
|---|---|---|
| One event loop | 107, 297 ms | 32, 82 ms |
| Cell, bus and front-end threads; clients call the leader; merged mirror batches | **307, 634 ms** | 32, 69 ms |
| Also gRPC on the event loops, merged etcd calls and a cheaper cell | 27, 68 ms | 9.6, 20 ms |

Threads alone made it worse: each cell thread had its own grpc++ client, and the cores were full. They
pay where one loop cannot keep up. At 1,000 switches a replica needs 0.8 to 0.9 cores (bus 0.3, cells 0.3,
front end 0.2, store 0.1), and half as much again after another has failed. Calling the leader directly
cut each follower of a single cell from 0.63 to 0.12 cores.

| Layout, 16 cells, 64 switches, two runs | p50 | One replica's cores |
|---|---|---|
| 8 cell threads | 31, 32 ms | 0.69, 0.73 |
| **4 cell threads** | 33, 26 ms | 0.65, 0.64 |
| 2 cell threads | 37, 32 ms | 0.65, 0.62 |
| 2, and the store client on the bus thread | 25, 36 ms | 0.62, 0.66 |
| Cells and store client on the bus thread | 22, 26 ms | 0.55, 0.56 |

The last is best while it fits one core, so a single cell uses it. Several cells do not, because that
thread would be saturated at 1,000 switches just when it has to load a dead replica's cells.

At light load the extra thread switches are paid for by those that grpc++ no longer makes. With one cell,
two paired runs: p50 at 40 resizes/s went from 8.4 and 7.2 ms to 5.9 and 4.7 ms, and at 400/s from 9.7
and 8.4 ms to 5.8 and 5.7 ms. The price is that clients' TLS handshakes now run on the front-end thread.

Smaller changes, not measured alone:

- Heartbeats wait for the cell's next tick, and all cells tick at the same instants. Deferring them for
  a new leader too exposed an older race, in which an empty ledger refused a create before it had heard
  any switch.
- A cell's change batches are merged until its next tick, and mirrors keep the records serialized.
- A replica loads a tenant's record when it first sees an allocation of it. Before, the first call for
  each tenant on each replica waited for an etcd read.
- The audit log writes every 20 ms.

## Where threads run

With a quarter of the control cores' time idle, their threads still waited two to three times as long
as they ran, as if each core had its own queue. One run at full size changed the affinities every 4 s.
The table has the last 2 s of each setting, for resizes in place:

| 10 control cores, 17 for switches, 5 for the generator | p50 | p99 |
|---|---|---|
| All control threads on all 10 (three times) | 59, 70, 50 ms | 145, 164, 204 ms |
| **4 for the allocators, 4 for etcd, 2 for the client** | 17 ms | 66 ms |
| The client's threads at nice 10 | 76 ms | 265 ms |
| Also etcd at nice 5 | 101 ms | 259 ms |
| 300 us time slices for the event loops | 99 ms | 207 ms |
| 12 control cores, 15 for the switches, which were then full | 47 ms | 379 ms |
| No separation from the switches | 677 ms | 1,439 ms |
| Each replica's bus, store and front end on one core, just after that backlog | 55 ms | 185 ms |

An idle-priority thread that spins on each core, to keep vCPUs awake, raised p50 from 36 and 32 ms to 88
and 163 ms. Presumably a core that is never idle does not pull waiting threads.

Once the switches had become cheaper, on an idle VM, one run of 21 s each:

| Control cores (etcd's) | Generator threads | `GOMAXPROCS`, `GOGC` | Resize p99 |
|---|---|---|---|
| 10 (4) | 5 | 4, 100 | 49 ms |
| 10 (4) | 5 | 2, 400 | 51 ms |
| 11 (5) | 5 | 3, 400 | 44 ms |
| **12 (5)** | 4 | **4, 100** | 30 ms |
| 12 (5) | 4 | 4, 400 | 31 ms |
| 12 (5) | 4 | 2, 400 | 51 ms |

The generator keeps 5 threads, because 4 doubled the capsules' latency.

## Failover

With the steady state near 150 ms, resize p99 around a killed allocator was 2.5 s. The elections were
over after 0.5 s. Then the winner logged that all its switches were silent: its bus was busy with two TLS
handshakes for each of 380 switches. Now every replica keeps both connections to every switch, opened at
200 switches a second, and the longest resize around the kill was 0.86 s. It costs each replica two
descriptors for each switch. Survivors also share a dead replica's cells now.

With 6,000 tenants and 2,000 resizes/s in one cell, and the etcd leader killed too, the new leader had
loaded after 0.6 s, yet the longest call took 0.87 s at the median and up to 1.01 s (9 kills). The oldest
calls reach a new leader last, from the replica that learns of it at its next poll. Admitting the backlog
in the order of first attempts gave 0.81 s and at most 0.88 s (7 kills). Clients state those times, so that order
was [given up](control-front-end.md#creates-that-outlive-their-tenant), and a winner now announces itself.

## The generator

| Distortion | Change |
|---|---|
| It had threads for 150 ms of changes, so one cell without a leader stopped the changes of all | Threads for 1 s |
| It read all 20,000 tenants every 50 ms, under a mutex that the RPC thread needs | It sums contiguous arrays |
| Each shard of a run watched every tenant | A client watches the common prefix of the tenants that it uses |
| 32 threads deleted the tenants, each waiting 0.3 s, and each deletion listed every cell twice | 512 concurrent calls, which share reads of the mirror. 2,000 tenants in 16 cells: 22.6 s to 2.5 s |

## The last factor of two

At 2 to 3.5% steal, resize p99 was still 105 to 118 ms at every size. Timestamps on an idle VM gave, at p50 and
1,000 switches: 2.4 ms for a call to etcd, 4.3 ms for a cell's transaction with its merging, 6.1 ms from a plan to
its commit, 7.5 ms in the replica and 9.2 ms at the client. Each row is one run of 10 to 20 s, so small differences
are noise.

| Change | Workload | Before | After | |
|---|---|---|---|---|
| The generator's spare churn threads stay asleep | 1,000 switches | Its threads wake 17,000 times a second | 8,000 | Chosen |
| The next transaction starts before the queued events run | `small-tenants.toml`, first 12 s | p50 7.6 to 10.1 ms | 7.1 to 8.8 ms | Chosen |
| A single cell and its store client leave the bus's thread | `small-tenants.toml` | p50 9.1, p99 26 ms | 8.0, 26 ms, with the previous row | Rejected: two more wake-ups at light load |
| All cells on the store's thread | 1,000 switches | p50 9.3, p99 23 ms | 8.6, 26 ms | Rejected: it would load a dead replica's cells in series |
| `GOGC=400`, smaller compaction batches and huge pages | 1,000 switches | p50 9.3, p99 23 ms | 9.1, 21 ms | Rejected |

| Workload | Steal | Resize p99 | In place | With a move |
|---|---|---|---|---|
| `switches-48.toml` | 0.0% | 11 ms | 6.5 ms | 19 ms |
| `switches-200.toml` | 0.1% | 28 ms | 23 ms | 69 ms |
| `switches-1000.toml`, the 60 s before its faults | 0.6% | 38 ms | 31 ms | 94 ms |
| | 6.6%, 8.7%, 12.4% | 84, 640, 94 ms | 79, 632, 84 ms | 200, 1,025, 192 ms |
| `small-tenants.toml` | 0.7%, 0.3%, 3.9% | 19, 19, 29 ms | 16, 16, 27 ms | 49, 61, 62 ms |

The failovers of those four runs at 1,000 switches took 0.34 to 0.64 s, and one in an instrumented run at 7% steal
took 0.98 s. At about 15% steal `small-tenants.toml` fell behind: thousands of its resizes moved, and took about 2 s.
The cause of those moves was not found.

**Resizes with a move miss 50 ms.** Their median is 15 to 25 ms, and their size matters little. At 1,000 switches
nine of the slowest thirteen had moved a neighbor first, which makes up to four transactions and two handovers in
series. Under load the handover is the longest step, presumably because each of its wake-ups waits on switch cores
that are 70 to 90% busy.
