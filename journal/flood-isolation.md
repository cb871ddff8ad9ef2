# A receive queue for each heavy sender

## Problem

A rate limit acts after the receive, and an unbatched datagram costs its 7 us in the kernel whether or not it is
allowed. With three cores for the switch, a flood of 900,000 datagrams/s cost the neighbors 40-58% of their
capsules and a p99 of 22-31 ms. The flooder was hardly throttled, because the switch could not even read its
300,000/s.

Unless stated otherwise, the figures are the neighbors' from `socket_bench --server-cores 3 --threads 1 --sockets 2
--rate 300000 --flood 900000 --flood-batch 1 --flood-threads 12`, in runs of 1.5 s on reserved cores of a shared
machine. Without a flood, p99 was 0.36-1.3 ms there.

## What to steer on

The data socket joins an `SO_REUSEPORT` group on demand, and a classic BPF program picks the queue.

| Key | Why or why not |
|---|---|
| Source address | A flood may use thousands of sockets, on a host that it shares, or a forged address |
| Tenant ID | A forger who names an isolated tenant would fill that tenant's queue |
| Token | Cannot be forged, and isolates a flood with one wrong token too. But a tenant with 8 allocations has an eighth of the backlog on each |
| **Count by tenant, steer by its tokens** | The detector checks the token against the match table, and the filter needs no check |

A filter sees only the first request cheaply. Batches of several tenants are spared by their size: the filter
steers messages up to the 90th percentile of the sizes that caused the backlog.

## When to isolate

| Trigger | Result |
|---|---|
| The tenant is throttled | Not built. The bucket allows a burst of 100 ms, and a switch that is short of cores never reaches the limit |
| Half of a backlog, or an eighth after 4,096 datagrams | 15 ordinary tenants at 600,000/s had a p99 of 124-219 ms, against 8 ms in a run without isolation |
| Half of a backlog, or an eighth after 65,536 | Isolated a single ordinary tenant at 300,000/s for good: p99 1.2-1.7 ms instead of 0.42 |
| **The same, only with 1 MiB queued; release when its queue no longer backs up** | That tenant: 0.50-0.52 ms |

At first a flood thread attached the filter, to keep that work off the packet thread. It waited 15-23 ms for a
core, and the shared queue overflowed meanwhile: p99 was 21-26 ms. The calls take 0.3 ms, so the packet thread makes
them, without allocating.

## How to serve the queue

A scheduler trace showed that the packet thread rarely waited for a flood thread. It waited for a halted vCPU to
wake, so the tail was shortest when the flood kept every core busy and gave way at once. "Busy cores" adds a
spinning process to each of the three.

| Flood threads | p99, ms | The flooder's 300,000/s on busy cores |
|---|---|---|
| Nice 5 | 4.1 (one run) | |
| `SCHED_IDLE` | 1.3 (one run) | |
| `SCHED_IDLE`, yield after each batch | 0.44-0.88 | 3,000 |
| Nice 10, slice of 100 us, yield every 8 sends | 0.74, 1.4 | 55,000 |
| **Nice 5, the same** | 0.51-1.8 | 131,000 |
| The same, and the packet thread polls during a flood | 0.31-2.5 | 90,000, and the neighbors' p50 is 2.4 ms |

`SCHED_IDLE` starves the flooder, and polling hurts the neighbors on busy cores. A switch now
[polls unless its core is busy](adaptive-polling.md).

| Change | Before | After |
|---|---|---|
| Batches of 128 during a backlog, so that answers share sends; two flood threads | 303,000/s served, none throttled | 323,000/s, and 47,000-50,000/s throttled |
| Add no thread while a quarter of a batch is throttled; `unbatched-flood.toml` | 4.2-5.3 cores, p99 2.2-3.1 ms | 1.5 cores, 1.1-1.3 ms |
| A thread leaves a core that it shares with another of its kind | One run of 8 served 283,000/s: 1.5 of 3 cores were used | Not seen in 14 runs, which is weak evidence |

## What remains

In three runs of 3 s the neighbors lost nothing, and their p99 was 0.51, 0.62 and 1.02 ms. With one core for the
switch it was 0.41-0.69 ms, and the flooder got only 148,000-276,000/s of its 300,000. In `unbatched-flood.toml`
p99 was 1.0-1.7 ms, and 0.9-1.3 ms with the flood turned down to 8,000/s. Batches of 64 for a throttled sender
did not help (1.1-1.2 ms).

The backlog that builds up before the filter is attached delays the neighbors for about 10 ms. Dropping its
flood datagrams would shorten that, but would also lose an ordinary tenant's capsules after a stall.

## Random tokens

Such a flood has no dominant sender. When invalid tokens together dominate a backlog, the filter lists the switch's
valid tokens and steers short messages with any other. It is rebuilt after a job changes them. Without it, three
cores kept up with 900,000/s (p99 0.56 ms), because almost nothing is answered. With one core the neighbors lost
2.6% at a p99 of 11 ms, and with the filter nothing at 0.48 ms (`--flood-random-tokens`, one run each).
