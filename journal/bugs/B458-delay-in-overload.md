# B458: admitted capsules wait for seconds in overload

**Open.** The target is a p99 of 3 ms for admitted capsules at twice a switch's capacity.

**Seen** with `tenants.toml` on an idle 32-vCPU machine, one run each, just after lanes replaced the rings. At 19.2 M/s on 8 switch cores, the p99 was 881 ms, of which 10 ms were the generator's lag,
against 25 ms for release 0.2.1. At 21.6 and 28.8 M/s it was 4.0 and 2.9 s, of which 1 s was lag, and at the latter 0.09% of the answers timed out. No answer was wrong.

**Two causes found.** The runs on lanes offer 1.8 to 2.8 times the capacity of one core, with four channels for each tenant and `max_lag_ms = 1`. With the default of 1,000, the round trip also includes up to a second
in which the generator offers a refused capsule again.

1. A congestion ended whenever no capsule was pending. With 32 credits that happens at almost every poll, so the backlog grew again until it was recognized. A congestion now outlasts an empty path while credits are short.
2. A channel that is only slightly over its share has intervals without a shortage, which also end the congestion. It then had to gather 256 capsules again, which is 28 ms at its 9,000 a second.
   For a second after a refusal, one interval with a queue now suffices.

| p99 in ms, from 0.5 to 2 s after the start of the overload | Six switches and 88 tenants on the core | One switch and 15 tenants |
|---|---|---|
| Before | 121, 105, 163 alternating with the next row; 188, 197 at the same time as the last | 3.7 (until 2.5 s) |
| With the first change | 70, 71, 72 | 4.1 |
| With both | 53, 53 | 3.4 |

The lone switch kept 4.5, 3.9 and 4.2 M/s in those single runs, and had a p99 of 0.1 to 0.2 ms from 100 ms after the overload. On merged UDP, with 7 M/s offered to one switch, in alternating runs:

| | p99, ms | M/s |
|---|---|---|
| Before | 25.8, 6.1, 34.4, 11.4, 14.4 | 6.1, 5.6, 4.5, 5.0, 5.6 |
| With both | 5.8, 6.4, 6.4, 6.9, 5.3 | 5.2, 5.0, 4.9, 5.7, 5.3 |

**Shorter intervals.** A queue grows for as long as it is being recognized. An interval now ends after 1 ms and 8 replies if the credits are used up. Single runs, with 10 M/s offered to one switch:

| p99 in ms | Lanes: first 100 ms, from 0.5 s | Merged UDP: the same |
|---|---|---|
| Intervals of 10 ms, and a target delay of 1 ms | 183, 3.9 | 187 and 247, 6.7 and 5.9 |
| Intervals of 2 ms | 45, 3.7 | |
| And a target of 0.5 ms | 34, 2.8 | 64, 4.0 |
| And intervals of 1 ms | 25, 3.1 | 11, 3.5 |

With the change for [B671](B671-scheduling-delay-as-queue.md), three runs at 7 M/s on a machine without other work had 11 ms in the first 100 ms, then 3.3 to 4.0 ms, and 0.1 to 0.6 ms from 100 ms after the overload.
In three alternating pairs on a busy machine, the rate in overload was 2.8, 2.4 and 2.9 M/s against 3.1, 3.0 and 3.2 before. Other pairs showed no loss.

**What is left.** The busiest tenant offers six times its share, so a few milliseconds of recognition are 25 ms of its queue. With six switches on the core the p99 is still 20 to 30 ms.
Neither 12 credits as the minimum nor congestion from 64 pending capsules changed that. A trace showed tenants alternating between the shared batch, without delay, and slices that came about 8 ms apart.

**Expected failure.** In `CreditsTest.AdmittedCapsulesMeetTheTargetRoundTripFromTheStartOfAnOverload`, a simulated path gets six times its capacity. In the first 100 ms, 15% of the replies take over 3 ms, and up to 16 ms.
