# Which thread runs on which core

## Problem

The main job had a p99 of 1.5 to 110 ms, and `vmstat` showed 70 runnable threads beside 9% idle time.
Runs below last 5 to 10 s on an idle 32-vCPU VM, three of each unless stated. The client and the pipeline
changed between series, so only figures within one row compare.

| Question | Result | Choice |
|---|---|---|
| A generator thread on the core of its two switches, to keep buffers in cache? One run, shared machine | 0.65 M/s on one core, against 1.51 M/s on two | Separate cores |
| Pinning alone? | p99 of 0.37 to 1.0 s against 0.04 to 1.0 s, but steal varied from 1 to 17% | Inconclusive |
| Polling switches, not pinned, with 12 generator threads | p99 of 3.4 to 4.6 ms against 95 to 290 ms asleep: the sender no longer pays for the wake-up | Poll |
| 12 or 16 generator threads? One run each | p99 of 2.3 against 0.99 ms. With 12, a log of each 10 ms showed threads 90 to 100% busy | 16 |
| The switches' control threads on the control cores? | At 400 changes/s the worst bystander had +0.34 to +0.86 ms against +2.0 to +3.1 ms. Resize p99 at 40/s rose from 13 ms to 15 to 25 ms | Yes: neighbors come first |
| The core with the disk's interrupts for the control plane? | Worst bystander +143 and +402 us against +374 and +425 us. No gain in resize p99, which was the purpose. The third pair had over 2% steal | Yes |
| A core for each replica? etcd on tmpfs, as a diagnosis? | Resize p99 of 17 to 21 ms and 11 to 14 ms, against 17 to 20 ms, in the two calm rounds | Neither. The disk costs about 2 ms at p50 |
| 8 control cores and 12 generator threads, with `poll_interval_us = 0`? | Resize p99 of 8.9 to 11 ms against 10.5 to 17 ms. On a slower host the generator fell behind: p99 3.3 ms | 4 control cores |

One series was void: the plan was computed twice, and the second result turned pinning off.

With the final client and pipeline, sleeping switches reach a p99 of 0.93 to 0.99 ms and polling ones
0.6 ms. This replaces the verdict on polling in [whole-machine-throughput.md](whole-machine-throughput.md),
where the switches shared cores with the allocators.
