# The latency of one change

## Problem

A resize took 9 ms on an idle cluster, and etcd used 0.9 cores at 40 changes/s. Yet a bare `fdatasync`
took 0.36 ms, and the same etcd had done 7,800 transactions/s at 1 ms each.

Unless stated, figures are from `control_bench` on 8 reserved cores of a 32-core VM whose other cores and
disk were busy with builds. Results drifted by 2 ms within minutes, so variants ran *at the same time*,
with 8 switches and 41 resizes/s. A figure is the median of three such runs of 5 or 6 s. With 250 calls in
a run, p99 is noise, and differences below 0.3 ms are too.

## The trace

`perf record` of the `sock_send_length`, `sock_recv_length` and `fdatasync` tracepoints gives a timeline
without a change to any program. Typical resizes, with 48 switches and `GOMAXPROCS=1` before, and 8 switches after:

| Step | Before | After |
|---|---|---|
| Request received, until the transaction is sent | 1.7 to 2.7 ms | 0.4 to 0.7 ms |
| etcd, of which 0.4 to 1.6 ms is three members' syncs on one disk | 3.1 to 3.9 ms | 1.7 to 2.8 ms |
| Commit received, until the switch's command is sent | 0.6 ms | 0.3 to 0.4 ms |
| The switch | 0.4 to 0.5 ms | 0.4 ms |
| The answer | 0.7 ms | 0.3 to 0.4 ms |

No step waited for a timer, a lock or Nagle's algorithm. Every step was slow, and every profile was flat.

The first guess was that sleeping processors wake slowly. Idle-priority spinners gave 8.1 ms against 9.5,
and a core for each process 8.8 ms. A pointer chase through 2,000 cache lines, one to a page, found the cause:

| Time since the last pass | 0 | 0.25 ms | 2.5 ms | 25 ms |
|---|---|---|---|---|
| Sleeping in between | 13 ns | 45 ns | 379 ns | 379 ns |
| Spinning in between | 13 ns | 52 ns | 329 ns | 413 ns |
| Sleeping, on huge pages | 12 ns | 111 ns | 210 ns | 246 ns |

This VM's cores lose their caches within milliseconds, whatever the guest does. At 40 changes/s every
change runs cold, and costs about 0.3 us for each cache line that it touches. The 1 ms figure was for warm,
back-to-back calls. So the remedy is to run less code.

## gRPC

grpc++ took 0.4 to 0.8 ms for each send or receive, with a thread switch, and a change has six of them.
`src/common/rpc` puts gRPC's framing over nghttp2 on the caller's event loop. It is tested against grpc++ at both
ends, and the API stays standard gRPC.

| Change | Resize p50 before | After | |
|---|---|---|---|
| Keep grpc++, and link it, protobuf and OpenSSL statically | 6.9 ms | 6.4 ms | Rejected: OpenSSL would miss Debian's updates |
| The same, with code and heap on huge pages | 6.9 ms | 6.2 ms | Rejected: it also remaps the running code |
| `src/common/rpc` for etcd, with the own member on a Unix socket | 7.3 ms | 6.3 ms | Includes cell threads, calls straight to the cell's leader, and stale polls |
| The Unix socket alone (one run each, in sequence) | 7.2 ms | 6.8 ms | On a TLS port, etcd 3.4 serves gRPC through Go's slower HTTP/2 server |
| `src/common/rpc` for the control API and its client | 6.3 ms | 5.1 ms | Includes a cheaper switch control thread |
| Then jemalloc on huge pages | 5.1 ms | 5.0 ms | Rejected |

The socket had a defect that the failover test found: etcd does not replace the file that a killed
member leaves, so it could not restart. The supervisor now removes it.

## etcd's background work

A linearizable read costs a round of Raft heartbeats, and the replicas made 63 a second, more than there
were changes. A follower that hears its cell's leader now reads the head from its own member instead, and
ignores a head that is not newer. A campaign is a compare-and-swap, so a stale read cannot affect safety.
Not polling at all would have delayed each handover by up to 130 ms. Failover is as before: over 14 kills of
both leaders at once, the longest call had a median of 462 ms and a maximum of 557 ms, against 482 and 529 ms.

| Change | etcd's cores: leader, each follower | Resize p50 | |
|---|---|---|---|
| Stale polls, tenant polls every 150 ms, one status call a second | 0.32, 0.17 to 0.24, 0.16 | Unchanged | Chosen |
| Database commits every second instead of every 100 ms | 0.24, 0.16 to 0.23, 0.15 | Unchanged | Chosen, at 2 s: see below |
| Raft heartbeats every 40 ms | 0.24, 0.16 to 0.24, 0.14 | Unchanged | Rejected: a shorter stall would start an election |
| Timer slack of 0.5 ms, which slows Go's monitor thread | 0.22, 0.14 to 0.19, 0.12 | 0.3 ms more | Rejected |
| `GOMAXPROCS=2` | Unchanged | From 0.5 ms less to 0.3 ms more | Rejected |
| `GOMAXPROCS=1` | 0.30, 0.15 to 0.22, 0.12 | 0.9 ms more; p99 of 40 ms in two runs | Rejected |
| `GOGC=400` and `madvdontneed=0` | Unchanged | Unchanged | Rejected |

With the etcd leader on another replica than the cell's leader, a resize took 7.6 ms by TLS to that leader
and 7.5 ms through the own member, against 7.1 ms together. Moving the etcd leader after the cell's would
gain those 0.5 ms, and make every allocator failure an etcd election too. It was not built.

## Merging the cells' transactions

Each replica nests the waiting transactions of its cells in one call. With 16 cells at 1,000 resizes/s,
two runs each, in sequence:

| Write calls in flight | Resize p50 | p99 | etcd's cores |
|---|---|---|---|
| Any number, so no merging | 7.8, 11.9 ms | 20, 33 ms | 3.20, 3.04 |
| Two | 9.5, 14.7 ms | 28, 39 ms | 3.23, 2.98 |
| **One** | 8.5, 11.0 ms | 22, 28 ms | 3.08, 2.72 |

The gain at this rate is small, because etcd already shares a sync among concurrent calls, and it takes
whatever processor time is free. One call in flight bounds etcd's calls however many cells there are.

But the next batch left before the cells of the last one had seen their results, so the cells split into two
alternating groups. After a merged call, the batch now waits for half of that call's latency. With 48
switches in 16 cells at 2,000 resizes/s, which nearly saturates the 8 cores, medians of three runs:

| Longest wait | Resize p50 | p99 | etcd's cores | p50 with 8 cells at 400/s |
|---|---|---|---|---|
| None | 19.4 ms | 49 ms | 2.73 | 5.5 ms |
| 1 ms | 16.6 ms | 42 ms | 2.58 | 5.7 ms |
| **3 ms** | 15.8 ms | 36 ms | 2.48 | 5.4 ms |

A fixed 10 ms between calls gave a p99 of 43 ms on 2.37 cores, and would have cost latency at every rate.

## The tail

Timestamps in the cell's leader during the main job, on all 32 cores, for 281 resizes in place:

| Step | p50 | p90 | p99 |
|---|---|---|---|
| Planning, and waiting for the transaction in flight | 0.2 ms | 2.8 ms | 11.1 ms |
| Its own transaction | 2.9 ms | 4.4 ms | 9.6 ms |
| The switch, under load | 1.7 ms | 4.3 ms | 10.1 ms |

Of the 31 transactions that took over 6.5 ms, 18 began within 10 ms of one phase of a 100 ms cycle: the
leader's probes woke 48 switches at once on the control plane's cores. A round of probes now takes 80 ms.
With 48 switches and 83 resizes/s on 4 cores, two runs each:

| Variant | p50 | p90 | p99 |
|---|---|---|---|
| Probes at once | 4.6, 5.0 ms | 7.2, 7.8 ms | 11.2, 11.1 ms |
| **Probes spread** | 4.3, 4.8 ms | 5.7, 6.3 ms | 9.0, 10.2 ms |
| Spread, and time slices of 100 us for the allocator and etcd | 4.5, 5.3 ms | 6.2, 7.0 ms | 10.1, 12.3 ms |

One transaction in seven overlapped a commit of etcd's database, which holds the lock that applying needs
through two syncs. Those had a p90 of 6.5 ms, and the others 3.4 ms, though a slow transaction is also
likelier to overlap. The Raft log is what makes a write durable, so the database now commits every 2 s or 500 puts.

The remaining outliers of that trace were all syncs of 5 to 37 ms, on three members at once, while builds wrote
to the same disk.

## A second transaction in flight

The second compares the head that the first writes, so it applies after the first or not at all. The fear was
that it would double etcd's work. It does not: etcd shares a sync between the two. The real problem was order.
etcd often swaps two calls that arrive together, and the repeated one then leaves together with the next.

`control_bench --rate R`, four variants at the same time on 8 cores each. Resize p50 and p99 in two runs, in ms:

| Variant | 400/s | 1,000/s | 2,000/s | Swapped pairs at 2,000/s |
|---|---|---|---|---|
| One transaction | 5.6, 10.6; 5.8, 11.5 | 7.6, 14.8; 6.8, 13.8 | 10.4, 20; 10.6, 24 | |
| Always a second (an earlier series) | 4.6, 13.0; 4.7, 10.3 | | **12.6, 30; 13.1, 29** | 1,023 in 8 s |
| **A second only 0.5 ms behind one of at most 8 puts** | 4.5, 8.2; 4.1, 8.2 | 6.0, 12.7; 6.8, 12.6 | 10.0, 20; 9.9, 19 | 0 |

At 40 changes/s the gain was within the noise of that machine. A fleet of several cells keeps one transaction
for each, because a second would split the merged call.

The first version compared the committed head in both transactions. The check at grant then stopped the next
leader with "block 510 is granted twice". `LedgerTest` covers each order. A swapped transaction also stays in the
Raft log, so the [proof that a restarted member is current](store-member-start.md) must not count it.

[resize-tail.md](resize-tail.md) continues this entry, and reverses its verdicts on `GOMAXPROCS=2` and on moving the etcd leader.
