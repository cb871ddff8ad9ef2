# Polling by default

## Problem

The latency targets were met only with `--busy-poll-us=1000`, which was off because it fills a core at any
steady rate and [loses beside threads that do not yield](flood-isolation.md#how-to-serve-the-queue). A default has to
poll where that helps and nowhere else. Figures are from a 32-vCPU EPYC VM on a busy host, one run each.

## When to poll

| Signal | Why or why not |
|---|---|
| The gap between batches | Not built. The fill time sets it: 213 us in the main job, but only 350 to 450 us at 5,000 to 10,000 capsules/s |
| The busy part of the thread's time | Not built. Preemption and sanitizers raise it, so a starved switch would poll more |
| **Executed capsules, 50,000/s** | Independent of the machine. Unauthenticated traffic cannot trigger it. Fleets of 200 and 1,000 switches stay asleep |

| | Sleeping | Polling |
|---|---|---|
| `socket_bench --rate 300000 --threads 1`: p99, cores | 861 us, 0.35 | 469 us, 1.00 |
| The same, with everything on two cores | 1,291 us, 0.34 | 565 us, 1.00 |
| `unbatched-flood.toml`: the neighbors' p99 | 2,075 us at 0.4% steal | 711 us at 0.03% |

## When to stop

With a spinning process on its core, a switch waits about 4 ms after each yield, and 3 of 4 capsules took over
1 ms. A sleeping switch usually preempts that process. So slow yields suspend polling for a second.

| Slow yields take | Result |
|---|---|
| 20 ms more than a quarter of the time | Wrong. In the main job at 4% steal, four polling switches that drained a backlog on one core suspended each other |
| **50 ms more than three quarters** | Detects the spinning process in 0.5 s. Over 3 s, p50 and p99 were 293 us and 4.1 ms, against 277 us and 4.0 ms asleep |

The bucket at first leaked while polling was suspended, so each new attempt took over 4 slow yields, 1.35% of the
time in the unit test's simulation. It now stays full.

## What it costs

A switch above 50,000 capsules/s shows as one busy core, so CPU time no longer measures its load. For the cost of
a capsule, saturate the switch or pass `--busy-poll-us=0`.

Polling was not why `peak.toml` missed at 4 M/s: there the packet thread is always busy, and a polling switch also
collapsed when the host was slow. See [send-scheduling.md](send-scheduling.md).
