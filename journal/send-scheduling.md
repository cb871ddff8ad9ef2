# One switch core at 4 M capsules/s

## Problem

At 4 M/s `peak.toml` had a p99 of 2 to 6 ms, and on a slow host it collapsed at 3.3 to 3.8 M/s. The packet thread
spent half of its time in the kernel. It received up to 32 messages, executed them and then made all 22 sends: 8
clients and 14 endpoint sockets.

A cycle over the destinations takes `T = F / (1 - r v)`. `F` is the 22 sends, 100 to 145 us; `r` is the rate,
estimated at 4.3 M/s with fills and invalidations; and `v` is the rest of a capsule's cost. At `v` = 190 ns, `T` is
0.7 ms. A cache write crosses the switch twice, and writes decide p99.

## Method

The same binary ran 1.6 to 2 times faster or slower from one second to the next, with no steal, probably because
of other guests on the same physical cores. So a temporary patch switched between variants at random every 3 ms
inside one run, and timed receive, execution and send for each. For latency it switched every 200 ms. Times are in
ns for each capsule; compare within a row. "Cache" is `socket_bench --window 8 --cache-only`.

## Receiving between sends

A capsule waited up to `T` in the receive queue and up to `T` again for its send. If the thread instead makes a few
sends in round-robin order and then receives, the first wait disappears. Under overload each receive is long, so
the sends become rarer and capacity rises.

| Sends between receives | All | 8 | 4 | 2 | 1 |
|---|---|---|---|---|---|
| `peak.toml`, median p50 and p99 of 50 ms windows, us | 389, 799 | 292, 635 | 312, 677 | 276, 633 | |
| The same on a slow host | 605, 1,206 | | 428, 1,007 | 406, 1,014 | 437, 1,134 |
| Cache: send time, total | 60, 128 | | 46, 116 | 43, 116 | 43, 116 |
| Main job: total | | | 463 | | 497 |

The choice is 3, the fewest that leave a typical batch of the main job in one system call. The mean wait halves in
theory, but p99 fell by only a sixth, because the clients' fill times and rounds stay. The lease is checked before
each part, and everything is sent before a job runs. A full buffer is now sent alone instead of with all the others.

## Short capsules

A request repeated its 32-byte target, half of a cache read. A record without it means "as the previous request",
and skips the lookup and the token comparison too.

| Receive and execution | Always a target | Short capsules |
|---|---|---|
| Cache | 118 | 108 |
| `peak.toml` | 127 | 120 |
| Main job, where few neighbors share a target | 242 | 239 |

The estimate had been 17 to 24 ns. The price: a refusal used to be at most half as long as its request, and can
now be as long. It is never longer, because a record under 24 bytes is malformed.

## What did not help

| Attempt | Result |
|---|---|
| Connected sockets, which skip the route lookup (microbenchmark) | 4.2 against 4.5 us for a send of 8 KB. Each destination would need a socket |
| `UDP_SEGMENT` as a socket option; no IP ID (microbenchmark) | 2% each |
| Prefetching the send buffer | Cache 165 against 165; main job 548 against 545 |
| Receive and send buffers on huge pages | Cache 172 against 165; main job 556 against 545. Switching between two sets of buffers biases this |
| Prefetching rows as non-temporal, or into level 2 | Main job 547 and 574 against 545 |
| Prefetching each request datagram, as the switch did | Removed: main job 540 without it, cache 164 |
| Two loops for forwards, and an assembly bit scan in loops over lanes | Under 2% in `pipeline_bench` |

## What is left

A send costs 4.0 to 4.8 us up to 16 KB. In the cache benchmark, waking the sleeping clients is 19% of the switch's
time. Five runs of `peak.toml` at 4 M/s logged stalls, full receives and jobs. The two on a calm host had a p99 of
0.45 ms. The others had 1.4, 1.9 and 6.8 ms. Jobs took under 1 ms in all. In the worst run the thread neither stalled
nor ran a job, but for 20 ms it executed only 3.1 to 3.5 M capsules/s, so the margin on a slow host is still too small.
The [pipeline's changes](capsule-groups.md#several-open-groups) are journaled with the groups.
