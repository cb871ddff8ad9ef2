# Waiting: yield on a budget, then sleep

## Problem

A wake-up costs 28 to 45 us of CPU time here ([sleeping-tenants.md](sleeping-tenants.md)), so 700 processes fill the machine at 0.3 M capsules/s.
A `sched_yield` to another process costs 2.1 to 2.7 us. Spinning is no answer: 64 blocking callers on a core had a p99 of 38 ms.

## Choice

`port::WaitPolicy` lets each wait spend 100 us of its own CPU time on yields, counting at most 3 us for each. That needs no rate threshold and no knowledge of the machine:
on an idle core it is a short spin, and on a crowded one it lasts 33 turns of all the other threads.

| Option | Verdict |
|---|---|
| Yield above a fixed rate | Rejected from arithmetic. The slowest of 700 tenants must yield at 1,000 capsules/s, and a lone client at that rate would fill a core |
| Always spend the budget | Rejected from arithmetic: it triples the CPU time of a quiet process |
| Spend it while most waits end within it | Chosen |

## A thread that never yields

Each yield gives such a thread a whole time slice, so three yields of over 2 ms suspend yielding, for 10 ms to 1 s. The first version had only that rule. But sleepers that
overload their core make yields slow too, so the suspension kept the state that caused it. A sleep that ends 0.5 ms after its deadline now ends the suspension.

175 processes at 0.3 M/s on 5 cores, which compilers at nice 19 shared. Compare within the table only.

| Waiting | p50, ms | p99, ms |
|---|---|---|
| The first version, three runs | 3.8, 3.9, 6.0 | 57, 68, 106 |
| With the rule for late sleeps, alternating with the first two of those | 3.6, 0.9 | 35, 23 |
| Always yield (`wait = "poll"`), one run | 0.6 | 15 |

With fewer compilers the policy had 0.8 and 22 ms, and always yielding 0.6 and 16. The runs last 4 s without a warm-up, and the cause of that tail is not known.
At 3.6 M/s, three switch cores left the processes four, which they saturated at 1.1 us for each capsule. So the switches get at most a quarter of the machine beside processes.
