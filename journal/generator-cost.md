# The generator's own cost, and its default cores

The generator shares its threads with the library, so its cost lowers the benchmark's rate. These gains are the benchmark's, not the product's.

## Instructions for each verified capsule

From `bench/instructions`. Repeated runs differ by about 1%.

| Change | Files | Before | After |
|---|---|---|---|
| A ziggurat for the gaps, and one random number less | `samplers.h` | 189 | 137 |
| A lock is biased after 64 acquisitions, not 256. This is mostly an effect of the short run | `biased_lock.h` | 95 | 21 |
| The lag of every eighth capsule | `histogram.h` | 36 | 20 |
| A `Poller` instead of `PrefetchPoll`, `NeedsPoll` and lists of active sockets. The library's scan takes about 140 | `socket_group.*` | 120 | 20 |
| **All** | | **1,063** | **813** |

The prototype's 580 had no bystander samples, service gaps, phases or locks. The checks themselves take 120, and were not touched.
No time was measured for single changes: the machine was shared, with a load of over 100.

The ziggurat's other sequence failed a test of the bursty arrivals, which had passed by luck. The first burst after a change of the rate was drawn without
a bias toward long bursts, which cost 0.8% of the rate at 1,000 changes a second.

## Default cores

`aged_pareto.toml` verified 0.36 of 2.4 M/s. The plan estimated 4.6 cores from the costs of polling, called that a light load, and so pinned nothing.
The workers then polled, but the switches slept, and each capsule paid 17 us for a doorbell. A capsule between sleepers costs 30 times as much, so
there is no plan in between any more. Either sleeping fits a quarter of the machine, or three quarters of it poll.

Tenant processes get the same choice, at their own cost of 100 us for each capsule. Busy ones are pinned off the fleet's cores, by their share of the traffic.

## Not kept

A hint from the origin to its store, so that a batch of misses prefetches its keys. It cost about 30 instructions in all, and its gain could not be timed.

## The whole machine, with lanes

Lanes cut the tenants' instructions by half, and **their time not at all**. On one 32-vCPU machine, in single runs of `tenants.toml`, 0.2.1 had a p99 of 1.0 ms at 14.4 M/s, and lanes
15 to 930 ms. Both saturated near 19 M/s. A capsule cost the tenants 880 ns and the switch 440.

The rows below are from other 32-vCPU machines (AMD EPYC), with three runs of 4 or 5 s each. Compare within a row only.

| Change | Measure | Before | After | Verdict |
|---|---|---|---|---|
| No exact clock reading for a capsule or a cache miss | M/s at saturation, 16 workers | 11.5, 14.0, 15.8 | 14.9, 15.6, 13.1 | No measurable gain. The profile's 16% in `clock_gettime` was probably the wait for earlier misses. Kept, because a batch of prefetches needs it |
| 10 switch cores and 18 workers, for 8 and 20 | p99 at 14.4 M/s, ms, with the row above | 1,796, 1,240, 2,004 | 31, 592, 977 | The default. With 8 the switches saturated, and with 12 the workers |
| `MALLOC_CONF=thp:always`, in all processes | M/s at saturation, 16 workers | 10.4, 10.7, 10.0 | 14.1, 14.9, 13.7 | **A third more,** in alternating runs with 2 to 5% steal. The generator grew from 0.7 to 4.2 GiB. Not a default |

So the tenants wait for memory, above all for page walks, and instruction counts did not predict their time. The next step is to put the hot state of a thread's channels,
endpoints and services on a few huge pages, and to touch fewer pages of each lane.
