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

## Where a resize waits

Resize p99 stayed at 13 to 72 ms. Temporary timestamps in shared memory, from every process, split each resize
into 12 steps. All steps on the control cores had long tails, although those cores were 27% busy.

**Steal falls on the cores that halt.** In a run with 3.9% steal overall, the four control cores had 22 to 28% and
the polling cores 0 to 3%. **And the kernel does not look for an idle core on a full machine.** In a trace of the
scheduler, threads waited 5.0 s for a control core in 2 s, and for 2.6 s of that another control core had no work.

Runs of 10 s, in two rounds. The host was busier in the first. p99 of resizes in place and of capsules, in ms:

| Control cores | Kept from halting | Resize | Capsules | Steal, % |
|---|---|---|---|---|
| 4, shared | No | 56, 31 | 3.4, 0.81 | 4.5, 1.8 |
| 4, shared | Yes | 19, 14 | 1.9, 0.88 | 1.1, 0.5 |
| 4, divided by role | Yes | 16, 16 | 1.1, 0.80 | 0.7, 0.4 |
| 6, shared | Yes | 18, 17 | 2.8, 0.88 | 1.1, 0.3 |
| 6, divided: 3 for etcd, one each for allocators, switches and client | Yes | 12, 12.5 | 1.1, 1.0 | 0.5, 0.4 |
| The same, with a core for each etcd member | Yes | 14, 12 | 1.2, 1.1 | 0.5, 0.5 |
| **6, divided** | **No** | 20, 11.5 | 0.95, 0.80 | 0.8, 0.2 |

A thread of idle priority on each control core kept it from halting. On a busier host that cut the resize p50 from 36
to 10 ms, but raised the capsules' p99 from 20 to 77 ms, and the table shows a smaller loss too. The likely reason is that
the host has no processor to spare. It is also a trick of the benchmark and no gain of the product, so it was dropped.
Time slices of 200 us for the client's and the switches' control threads gave 17.9 and 9.5 ms against 10.3 and 11.8 ms.

The generator itself was the other cause:

| Finding | Change |
|---|---|
| Two generator threads exchanged switches 7 times in 6 s. That added about 160 endpoint updates, in bursts of 22, to the workload's 254 changes | A tolerance of 12% instead of 6%, and 5 ms between updates |
| The time of a resize included the update of the balancer's model, after the acknowledgement | The clock stops at the acknowledgement, as documented. The step had added 0 to 0.6 ms to the p99 |
| Single calls lost 10 to 20 ms on the client's core. Probably the first touch of a huge page for a joining tenant's model | That memory is touched before the run. Not measured alone |
| Wrong guess: the mix of services makes some generator threads busier | It explained 13% of the variance. No change |

With 8 control cores and 12 generator threads, those threads were 91 to 93% busy and the worst bystander had +311 and
+413 us. So the main job has 6 control cores, 14 generator threads and 12 switch cores.

The host also changes speed without any steal, probably through guests that share its physical cores. For the same
workload the generator threads were 40% busy at one time and 79% at another, so the report now has `generator_busy_ratio`.
At the fast extreme, single instrumented runs of `aged.toml` gave a resize p99 in place of 7.9 ms at 40 changes/s and 9.8 ms at
400, with worst bystanders of +39 and +121 us. The main job at 28.8 M/s then had a p99 of 1.8 ms.

## Placement belongs to the launcher

The benchmark pinned the switches itself, and balanced their cores from its own schedule, even before the first
capsule. No user got that. `CorePlacement` now serves `capsule up`, `capsule fleet run` and the benchmark, which
only chooses the core counts. It needs a measure of each switch's load:

| Source | Verdict |
|---|---|
| CPU time of the packet thread | A polling thread uses all the time that it gets |
| Rates in the fleet's status | Smoothed over 2 s, and a switch host has no operator credential |
| A file on disk that the switch writes | The control thread could wait behind etcd's fsync |
| **A memfd of the launcher, to which each switch writes its capsule count once a second** | Chosen |

The cores are now balanced 1 to 2 s after the load changes, where the benchmark took 50 ms. The effect on p99 has
not been measured, because the machine was busy. Pinning now applies up to 8 switches for each core instead of 6,
for 48 switches on 6 cores.

Without `--switch-cores` nothing is confined: a launcher cannot know what the tenants on its machine need, and
many small clusters would each claim cores that they do not use. With it, the launcher takes an `flock` on the sysfs
directory of each core. An abstract socket would not be visible from a partitionable cluster's network namespace,
and lock files would need a directory that every user can write.
