# Waiting: yield on a budget, then sleep

## Problem

A wake-up costs 28 to 45 us of CPU time here ([sleeping-tenants.md](sleeping-tenants.md)), so 700 processes fill the machine at 0.3 M capsules/s.
A `sched_yield` to another process costs 2.1 to 2.7 us. Spinning is no answer: 64 blocking callers on a core had a p99 of 38 ms.

## Choice

`port::WaitPolicy` lets each wait spend 100 us of its own CPU time on yields, counting at most 10 us for each. That needs no rate threshold and no knowledge of the machine:
on an idle core it is a short spin, and on a crowded one it lasts 10 turns of all the other threads.

| Option | Verdict |
|---|---|
| Yield above a fixed rate | Rejected from arithmetic. The slowest of 700 tenants must yield at 1,000 capsules/s, and a lone client at that rate would fill a core |
| Always spend the budget | Rejected from arithmetic: it triples the CPU time of a quiet process |
| Spend it while most waits end within it, at 3 us for each yield (until f87394b1) | Rejected: a wait of 90 us counted as a success although a sleep costs 50. With 175 processes at 36,000/s, 42% of their CPU time was in `sched_yield` |
| Spend it while that saves CPU time over sleeping | Chosen. That share fell to 28%, and to 12% with 10 us for each yield, which is what a turn with cold caches costs |

## A thread that never yields

Each yield gives such a thread a whole time slice, so three yields of over 2 ms suspend yielding, for 10 ms to 1 s. The first version had only that rule. But sleepers that
overload their core make yields slow too, so the suspension kept the state that caused it. In the second, a sleep that ended 0.5 ms after its deadline ended the suspension.

175 processes at 0.3 M/s on 5 cores, which compilers at nice 19 shared. Compare within the table only.

| Waiting | p50, ms | p99, ms |
|---|---|---|
| The first version, three runs | 3.8, 3.9, 6.0 | 57, 68, 106 |
| With the rule for late sleeps, alternating with the first two of those | 3.6, 0.9 | 35, 23 |
| Always yield (`wait = "poll"`), one run | 0.6 | 15 |

With fewer compilers the policy had 0.8 and 22 ms, and always yielding 0.6 and 16. The runs last 4 s without a warm-up, and the cause of that tail is not known.
At 3.6 M/s, three switch cores left the processes four, which they saturated at 1.1 us for each capsule. So the switches get at most a quarter of the machine beside processes.

## Crowded cores

`perf record --switch-events` on one core with 35 processes explained the rest.

- The tail of 15 ms was the set-up of lanes inside the measured time, and other work on the cores. The `processes` mode now has a warm-up, as the threads have. Without one, the first second at 3.6 M/s has a p99 of 260 ms.
- A yield forfeits the thread's time slice. So one busy process that sleeps preempts the others after each wake-up, makes their yields slow, and they suspend too. Each gains by sleeping, and all lose.

| Design | 175 processes at 3.6 M/s: p50, p99 in ms | Calls in 2 s beside two spinning threads on each core |
|---|---|---|
| A late sleep ends the suspension (f87394b1) | 9.5, 24 | 3,700 to 9,900 |
| A run delay over 3/4 makes the thread yield for 1 s | 2.8 to 11, 27 to 35 | |
| And 16 yields of 0.1 to 2 ms in a row do the same | 1.5, 7.6 to 11 | 730 and 7,100 |
| That series, and the run delay only starts a trial of 64 ms at a time that all processes share | Saturated: the machine had become slower | 6,100 and 7,700 |
| Always yield | 1.4, 3.8 to 8.9 | |

Those are single runs. The fourth design was chosen. A saturated core has only slow yields, so a thread with near deadlines trusts its series for 30 s. With that and
[B671](bugs/B671-scheduling-delay-as-queue.md), the p99 at 2.7 M/s on the slow machine fell from 231 to 18 ms.

| 700 processes on 32 vCPUs, three runs with 0.2 to 9% steal | Verified, M/s | p50, ms | p99, ms |
|---|---|---|---|
| 14.4 M/s, before those two changes | 11.6 to 13.2 in the last second | 6 to 20 | 780 to 2,760 |
| 14.4 M/s | 14.1 to 14.4 | 4.9 to 9.9 | 517 to 999 |
| 7.2 M/s | 7.2 | 1.6 to 1.8 | 6.9, 17, 42 |

At 14.4 M/s no process is late by more than 12 ms at p99, so the tail is capsules that credits hold or refuse. Whether their switches are overloaded was not checked.
At 36,000/s, 175 processes and their switches took 6% more, 7% more and 1% less CPU time than with release 0.2.1, in three alternating pairs.

**The target of 1 ms at 14.4 M/s is missed.** A cache write takes four rounds of its core's 35 processes, so a round must stay under 250 us. At half of the rate a turn took 18 us, most of it
cache and TLB misses after the context switch, and a round 0.67 ms. Even the bare yield of 2.5 us allows only 170 us at half utilization. Huge pages for `malloc` gained under 10%.

## The loss of a switch

The wrong guess was that set-up and removal of lanes block the threads: they take about 4 ms of each thread in all. Two other causes raised the healthy tenants' p99.

| Cause | Share of a thread during the 200 ms after the kill | Change |
|---|---|---|
| The affected tenants use UDP, with one capsule in each datagram | 28% in `sendmmsg`, and 10% for the receives | `UdpPacer` gives members without a lane one turn every 80 us. `sendmmsg` fell to 11% |
| Their backlogs take a new huge page of hot memory | One stall of 8 ms | The generator reserves that memory. This is no gain of the product |

A thread that is already saturated still falls behind: on 32 vCPUs at 14.4 M/s, with the generator 99% busy, the p99 of the first 0.3 s was 51 to 174 ms in six runs, and the longest gap 263 to 563 ms.
At 9.6 M/s it was 40 to 110 ms in three. **The target of 1 ms is missed, and no gain in that p99 is shown.**

## Rates below the peak

`aged_pareto` (B431) with default settings on 32 vCPUs verified every capsule, in one run of 3 s for each rate.

| M/s | 0.096 | 0.24 | 0.72 | 2.4 | 7.2 | 14.4 |
|---|---|---|---|---|---|---|
| p99, ms | 0.77 | 0.18 | 0.15 | 0.19 | 0.52 | 26, at 3.8% steal |

In one run of `bench/peers`, 64 blocking threads on a core had a p99 of 0.34 ms for counters, 0.60 ms for cache reads and 0.49 ms for the balancer.
An unpinned switch at 20,000/s took 0.30 cores in one run. One that is confined to a single core counts as pinned, and polls.
