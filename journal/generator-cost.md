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
