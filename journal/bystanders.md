# What a change costs the other tenants

The target is under 200 us more p99 for the worst bystander. The slices of a [memory job](memory-jobs.md) are
far shorter than that, yet the main job showed 0.3 to 1.2 ms. All figures are from 8 reserved cores of a
32-vCPU VM whose other cores ran builds and tests: 9 switches that poll on 3 cores, 3 generator threads, and
75 changes/s, which is the rate of each switch in `churn.toml`.

## Where the time goes

Temporary timers around each handler of the control thread and each round of the packet thread, over 5 s, with
both on the switches' cores:

| Work | Count | p50, us | p99, us |
|---|---|---|---|
| Control thread: a Configure | 557 | 330 | 885 |
| A finished job | 1,112 | 103 | 940 |
| A chunk of a move | 97 | 256 | 2,216 |
| A probe | 412 | 77 | 210 |
| Packet thread: a round of slices, with any preemption | 2,469 | 46 | 632 |

So the control thread was the cause, not the slices. It preempted a packet thread in the middle of a batch and
kept the core until it was done. Its profile is flat: no function of the switch has more than 1%. It runs about
once in 12 ms, on cold caches, so there was no hot spot to remove.

## Options for sharing a core

A test program put three threads that work for 30 us and yield on one core, with a fourth that needs 1 ms of CPU
every 5 ms. `sched_setattr` sets a time slice without privileges. The default here is 2.8 ms.

| Slice of the pollers | The fourth thread | A poller's turn, p99 | The 1 ms of work takes, p50 |
|---|---|---|---|
| Default | Default | 1,154 us | 1.1 ms |
| Default | Slice of 100 us | 934 us | 1.1 ms |
| Default | The same, with `SCHED_BATCH` | 1,134 us | 1.1 ms |
| Default | The same, at nice 10 | 435 us | 1.4 ms |
| Default | `SCHED_IDLE` | 141 us | 13 ms |
| 500 us | 100 us, `SCHED_BATCH` | 615 us | 1.3 ms |
| 200 us | 100 us | 328 us | 1.6 ms |
| 100 us | 100 us | 268 us | 2.4 ms |
| 100 us | Default | 312 us | 3.1 ms |

The first guess, a short slice for the control thread, does almost nothing. The likely reason is that a yield
forfeits the rest of the poller's own slice, which the other thread then gets. **The pollers' slice is what
counts.** A lower priority works too, but heartbeats leave from the control thread, and starving them loses state.

Short slices for every switch were a mistake. With 250 sleeping switches on 8 cores and 500 changes/s, two runs each:

| Slices, control / packet | Control threads' CPU, cores | Their runs/s | Their wait for a core, s/s |
|---|---|---|---|
| Default | 0.93, 0.84 | 5,800 | 7.3, 4.6 |
| 100 / 200 us | 1.11, 1.09 | 9,100 | 17.4, 14.3 |
| 400 / 500 us | 0.95, 1.17 | 6,600 | 5.5, 10.8 |

So only a polling packet thread asks for a slice, of 200 us. The control thread keeps the default. Where cores can
be set aside, control threads belong on those of the allocators, and `capsule bench` puts them there.

## Jobs

A job used to run round after round without yielding, so it held the core against the other switches. A polling
thread now yields after each round. Rounds of 30 us then gave a large resize only a fraction of the core, so a round
doubles while jobs remain, up to 120 us.

Worst bystander's p99 increase at 240,000 capsules/s a switch, with the control threads on the allocators' cores,
two alternating runs of 8 s:

| Switch | Increase | Noise |
|---|---|---|
| Before | 340, 526 us | 18, 100 us |
| Yields after each round of 30 us, slice of 200 us | 82, 99 us | 82, 30 us |
| Rounds grow to 120 us | 99, 95 us | 46, 19 us |

At the full 300,000 capsules/s the old switch gave 501 and 360 us. The new one gave 97, 100, 197, 200 and 254 us, with
noise of 46 to 171 us, so **at this change rate the target is met only in some runs**. Limits of 30 us and 60 us for a
round gave 51 to 197 us and 92 to 221 us in three runs each, which is no clear difference. At a tenth of the change
rate, both switches stayed under 35 us.

The gain of longer rounds for a resize was not visible here, because the allocators' two cores were the limit.

### Long rounds from a token bucket

On the whole machine it was visible: a job took 2.6 to 4.9 ms at p99. Percentiles allow a better trade. A delay that covers
0.05% of a switch's time cannot move its p99, so rounds of 480 us now draw on a credit that grows at that rate, and
all others last 60 us. Main job, runs of 14 or 16 s, in several series on a host whose load varied:

| Rounds, us | Changes/s | A resize's job, p99, ms | Median bystander, us | Worst bystander, us |
|---|---|---|---|---|
| Up to 120 | 40 | 2.6 to 4.9 (10 runs) | 10 to 51 | 54 to 322 |
| 60, and 180 with credit | 40 | 3.2 to 4.5 (4 runs) | 13 to 52 | 128 to 413 |
| **60, and 480 with credit** | 40 | 1.8 to 3.1 (10 runs) | 6 to 18 | 58 to 416 |
| 30 | 200 | 5.1, 7.6 | 41, 43 | 216, 954 |
| 60 | 200 | 3.8, 4.3 | 40, 91 | 320, 671 |
| 60, and 180 with credit | 200 | 2.5, 3.5 | 42, 79 | 383, 408 |

The length of a round has no clear effect on the median bystander. The worst one is usually a tenant that lived for one or two
seconds. Its median is over 5 to 9 windows of 100 ms, and in one window a single long job can move the p99.
So a deletion, which has the most work and no target for its latency, now stays at 30 us. That was not measured alone.

At 40 changes/s the worst bystander exceeded 200 us in 1 of 8 runs with rounds of 120 us, and in 6 of 18 with the credit, so
the long rounds were suspected. An alternating comparison cleared them. It also tried rounds that fill only the short turns of the
core, up to a total. `aged-churn.toml` for 12 s, medians of five runs with at most 0.1% steal:

| Rounds, us | A resize's job, p99, ms | Median bystander, us | 99th percentile of bystanders | Worst |
|---|---|---|---|---|
| **60, and 480 with credit** | 2.1 | 36 | 152 | 211 |
| Up to 120 | 3.4 | 34 | 154 | 330 |
| A turn and its round total 250, with at least 15 | 3.8 | 36 | 155 | 242 |
| 350, with at least 30 | 3.2 | 43 | 141 | 254 |
| 450, with at least 30 | 3.0 | 38 | 141 | 198 |

Moving packet threads or tenants between cores less often changed nothing either: the worst had 164 to 312 us and 246 to 413 us.
With half of the traffic it has 65 to 77 us, so the rest probably comes from a machine with no idle core.

## Tried and dropped

| Idea | Result |
|---|---|
| Run slices on the control thread, under a lock on the pipeline | No gain in one noisy run, and a preempted holder would stall every tenant |
| One thread for packets and control | Not built: a handshake, or a snapshot of 10 MiB, would stop the switch for milliseconds |

A change also sent two Reports, and the first only said that work had begun. The switch now drops that one when the
job's own Report follows. Its gain alone was within the noise.

## Bulk work leaves the packet thread

In a storm the credit for long rounds is always spent, and jobs then queue for their rounds of 60 us. Most of that work never
needed the packet thread:

- **Zeroing** touches only words that no capsule can reach, once a job has published bounds without them.
- **The first pass of a move** may read while capsules write. A word that changes is marked, and a later pass sends it again.
  The pass no longer clears the marks, so a later one ignores those that a cancelled move left past the last row.

The control thread now does both. The credit is gone too: a round is a third of the time since the last one, from 30 to 100 us,
and is charged to its tenant. Rounds were timed in the thread's CPU time, interrupts and the wake-up of the control thread
included, because the machine was busy. 18 switches on 3 cores, 6 s with 500 changes/s in one rack, one run each:

| | Rounds | Total, ms | p50, us | p99 | p99.9 | Longest | Over 150 us |
|---|---|---|---|---|---|---|---|
| Before | 18,919 | 1,119 | 63 | 146 | 412 | 508 | 154 |
| **After** | 11,985 | 407 | 34 | 99 | 153 | 237 | 12 |

The move to the control thread accounts for the total, and the bound on a round for the tail.

## New links

A tenant that joins or moves gets about six new [rings](shared-memory-rings.md). Each cost the packet thread a dozen system calls
on cold caches and three page faults, and its `mmap` could wait for another thread's `munmap`. The thread that destroys links now
prepares the memory and the socket of the next ones. About 2,230 links in each of two runs on a busy machine:

| The packet thread, for one link | CPU time, p50 | p99 | Elapsed, p99 |
|---|---|---|---|
| Creates everything | 187 us | 359 us | 4,723 us |
| **Takes spare resources** | 53 us | 161 us | 300 us |

On an idle machine at 5.3 M capsules/s and 400 changes/s the CPU time fell from 88 to 36 us at p50, and from 171 to 105 us at p99.
Rounds of jobs took 133 to 136 us at p99 there, and jobs and links together under 0.6% of the switch cores' time.

**The benchmark's worst bystander was still 1.6 and 3.0 ms in those two runs**, the second at 1.3% steal. The measured stalls are too
short to explain that. The generator's own lag had a p99 of 0.6 and 1.0 ms, and it opens and closes the tenants' sockets in the
process that measures. The figure follows that lag: in a storm at 4.3 M capsules/s it was 540 to 720 us with 16 generator threads
and a lag of 400 to 580 us, and 167 us in one run with 20 threads and a lag of 123 us.
