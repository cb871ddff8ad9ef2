# Where the time goes between machines

**The question for a cluster.** One machine cannot show how the main job runs when packets, and not cores, are scarce. Does 5569e67e collapse
on 27 hosts, what is their network's limit, and how near to it do the new links come?

## Method

`tenants.toml` has 48 switches, 700 tenants and 40 changes/s. Each of 12 racks has a host, and so does each of 12 generators with an agent, all with 8 vCPUs.
Three allocators have 4. The generators run with `--all-racks --remote-backends`, `wait = "poll"` and 4 threads, through five phases of 10 s. Every answer is checked.
The MTU is 60,000, which stands in for a NIC's segmentation offload. One user-space thread carries each host's packets, about 90,000 a second at most.
The hosts are virtual machines on busy AMD EPYC servers, whose speeds vary between runs and by up to a factor of 2 between hosts. An idle round trip takes 2 to 3 ms.
CPU times and packet counts are from `/proc` of each host, once a second.

## The limit

A program of 70 lines echoed bytes over 48 TCP connections from each load host, once for each row. Figures are the median host's, for one round trip from the scheduled send.
Half of the capsules need two.

| Interval between a link's sends | 4 MB/s each way: p50, p99 in ms | 20 MB/s | 80 MB/s | 120 MB/s |
|---|---|---|---|---|
| 0.5 ms | 17, 283 | | | |
| 1 ms | 14, 96 | 14, 205 | | |
| 2 ms | 9, 59 | 8, 115 | 11, 141 | |
| 4 ms | 4, 66 | 4, 33 | 6, 159 | 9, 194 |
| 8 ms | | | 3, 164 | |

**Packets run out first, and then bytes.** Queues form from about 12,000 sends a second, whatever their size. The main job needs 1.2 M capsules/s from each load host, which is 109 MB/s at
the 91 bytes of release 0.2.1. So the limit is the whole 14.4 M/s. A capsule makes 1.5 round trips, and waits half an interval for each of its three sends: a p50 of about 15 ms,
with a p99 of 100 to 300 ms.

## Before: 5569e67e

One run, with 26% steal on switch hosts and 14% on load hosts. No answer was wrong. Slashes separate the median load host, the 90th percentile and the last. Cores and counters are means for each host.

| Offered, M/s | 0.48 | 3.6 | 7.2 | 14.4 | 0.48 again |
|---|---|---|---|---|---|
| Verified, M/s | 0.47 | 2.3 | 1.3 | **1.1** | 0.37 |
| p50, ms | 24 / 41 / 44 | 153 / 305 / 516 | 580 / 834 / 1,057 | 1,548 / 3,511 / 4,455 | 27 / 143 / 370 |
| p99, s | 0.33 / 0.49 / 0.63 | 2.1 / 3.5 / 4.8 | 7.6 / 20 / 21 | 11 / 15 / 20 | 4.2 / 9.8 / 10 |
| A bare round trip beside it, p50 in ms | 13 | 25 | 44 | 55 | 10 |
| A load host's packets sent and dropped, thousands/s | 44, 0 | 85, 13 | 88, 79 | 89, 94 | 56, 1 |
| Its MB/s | 8 | 59 | 102 | 106 | 26 |
| Its UDP datagrams, thousands/s | 2 | 31 | 58 | 55 | 19 |
| Its new TCP connections/s; the measurement makes 9 | 15 | 83 | 255 | 300 | 48 |
| Cores of its agent, and of its tenants' own relays | 0.8, 0 | 0.8, 0.4 | 0.4, 1.0 | 0.3, 1.1 | 0.8, 0.4 |
| Its generator's cores: user, kernel. Polling counts | 3.1, 0.5 | 2.4, 0.8 | 1.9, 1.0 | 2.1, 0.9 | 2.6, 0.6 |
| Four packet threads' cores: computing, sending, waiting or stolen | 0.3, 0.6, 3.2 | 0.6, 1.0, 2.5 | 0.5, 0.8, 2.6 | 0.5, 0.8, 2.8 | 0.4, 0.7, 2.9 |

Only the allocators use a disk, and they waited for it 4% of the time. Three earlier runs on other such hosts, with 18% and 8% steal, verified 2.7, 1.6 and 1.4 of 14.4 M/s,
alternating with 9.5 and 7.9 for release 0.2.1. There the last hosts were mostly those with the most steal, but those with under 3% collapsed too.

**The machines mostly wait, for a network that the product has filled with small packets.** So they must coordinate differently:

1. A link may send every 50 us, whatever its round trip. So 40,000 capsules/s take 44,000 packets/s.
2. Fixed timeouts of 25 to 150 ms take the resulting delay for a failure.
3. Each fallback sends more packets than the path that it replaces: bypasses, each tenant's own relay, and tunnels.
4. Credits do not bound the wait, so the fleet is still behind after the load has fallen.

## After: 101e97b5

Three runs on one set of hosts, alternating with 5569e67e and release 0.2.1, which has no agent. Steal on the load hosts was 3 to 11%. Latencies are the median host's.

| Offered, M/s | Verified | p50, ms | p99, ms | 5569e67e: verified | p50, ms | 0.2.1: verified | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|---|
| 0.48 | 100, 100, 100% | 16, 11, 11 | 79, 77, 108 | 87, 94, 95% | 25, 20, 16 | 96, 96, 95% | 12, 9, 18 | 147, 249, 224 |
| 3.6 | 100, 100, 100% | 14, 12, 11 | 55, 78, 45 | 46, 72, 68% | 246, 106, 105 | 44, 46, 42% | 144, 122, 162 | 4,500 to 7,000 |
| 7.2 | 99.99, 100, 100% | 14, 12, 12 | 54, 118, 42 | 19, 24, 21% | 766, 276, 387 | 40, 39, 33% | 83, 87, 110 | 4,000 to 12,000 |
| **14.4** | **14.16, 14.33, 14.35 M** | **17, 12, 14** | **358, 276, 131** | 1.04, 1.18, 0.97 M | About 1,500 | 4.1, 5.1, 3.9 M | 89, 72, 83 | 5,700 to 9,100 |
| 0.48 again | 100, 100, 99.99% | 10, 9, 10 | 40, 56, 115 | 71, 77, 65% | 35, 21, 82 | 93, 96, 89% | 11, 9, 9 | 302, 241, 887 |

At 14.4 M/s the median host verified 100.00% in each run. No answer of 101e97b5 or 5569e67e was wrong. One run of 0.2.1 sent two packets of a balancer to a backend outside the pool.
0.2.1 did much worse than on the earlier hosts, where it verified 7.9 and 9.5 M/s, and 99% at 3.6. The cause was not sought.

**The limit on these hosts.** Before each round, bare links carried the same bytes with a send every 4 ms: a p50 of 3.6 and a p99 of 34 ms at 18 MB/s, and 4.5 and 63 ms at 66 MB/s.
Those times start at the send. For 1.5 round trips, and 2 ms of waiting for each of the 1.5 sends of a load host, the limit is a p50 of about 8.5 ms at 3.6 M/s and 10 ms at 14.4.
The p50 is **1.2 to 1.7 times that limit**, and 3 to 4 times one bare round trip. The p99 at 3.6 M/s is 1.3 to 2.3 times that of one bare round trip, and at 14.4 M/s **2.1 to 5.7 times**.

### The hosts' time

The third run. Slashes separate the median load host, the 90th percentile and the last.

| Offered, M/s | 0.48 | 3.6 | 7.2 | 14.4 | 43.2, another run |
|---|---|---|---|---|---|
| p50, ms | 11 / 15 / 15 | 11 / 13 / 14 | 12 / 13 / 14 | 14 / 19 / 24 | 62 / 692 / 883 |
| p99, ms | 108 / 137 / 138 | 45 / 50 / 51 | 42 / 46 / 46 | 131 / 1,091 / 1,127 | 1,187 / 1,582 / 2,123 |
| A bare round trip beside it, p50 in ms | 4 | 4 | 4 | 4 | 6 |
| A load host's packets, thousands/s; none dropped | 19 | 18 | 16 | 15 | 9 |
| Its MB/s, and bytes for each capsule | 4, 100 | 19, 62 | 34, 57 | 66, 55 | 164, 52 |
| Its UDP datagrams, thousands/s | 0.7 | 0.7 | 0.7 | 0.8 | 0.8 |
| Its agent's cores: computing, sending | 0.3, 0.5 | 0.3, 0.5 | 0.4, 0.4 | 0.4, 0.4 | 0.7, 0.3 |
| Its generator's cores: user, kernel. Polling counts | 3.4, 0.4 | 3.4, 0.4 | 3.4, 0.4 | 3.4, 0.4 | 3.6, 0.2 |
| Four packet threads' cores: computing, sending, waiting or stolen | 0.4, 0.5, 3.1 | 0.7, 0.7, 2.6 | 0.9, 0.7, 2.4 | 1.2, 0.6, 2.2 | 2.2, 0.7, 1.1 |

A host now sends fewer packets as its load rises. At the customer's load the machines still mostly wait, but only for the round trip. The allocators waited for their disks 4% of the time.

**Why the last were last.** Ten of the 36 hosts of the three runs had a p99 near 1 s at 14.4 M/s. Four of them had 10 to 39% steal. The other six had under 4%, an idle network, and 1 to 11% of their capsules refused.

### What each change gains

Single runs on different hosts, so only the large steps are certain.

| With | Verified of 3.6 M/s | Of 14.4 M/s | A load host at 3.6 M/s |
|---|---|---|---|
| 5569e67e | 64% | 1.1 M | 85,000 packets/s, 59 MB/s |
| [Pacing](link-pacing.md) and the [frame encoding](frame-encoding.md) | 94 to 98% | 4.7 to 10.0 M | 12,000 to 17,000, 18 MB/s |
| And [the library's timeouts and credits](slow-paths.md) | 100% | 14.15 M, or 12.1 from a cold start | 16,000, 18 MB/s |
| And its rules for overload and a cold start | 100% | 14.40 M, or 14.3 from a cold start | 15,000, 18 MB/s |

### Beyond the customer's load, and faults

One run each, of 101e97b5.

| Case | Result |
|---|---|
| 14.4 M/s from a cold start, then 19.2, 24 and 43.2 | 14.35, 18.95, 22.9 and **37.5 M/s**. Of 43.2, 12.6% were refused and 0.07% timed out. Earlier commits reached 32 to 39 |
| Then 0.48 M/s | All verified, at a p50 of 11 ms. The p99 over the 10 s was 654 ms, which includes the generator's backlog of up to 1 s |
| At 7.2 M/s an agent is killed, and a rack is cut off for 8 s | 99.0% verified in that phase. All 54 loss notices came within 1.6 s |
| At 7.2 M/s all 12 agents are killed and restarted | 100.00% verified, at a p99 of 109 ms. Two earlier commits timed out 0.05 and 0.07% |

Twice the peak was not run: at 43.2 M/s the generators already lag by up to 1 s.

### On one machine

Three alternating runs on 32 idle vCPUs, of 5569e67e and fdfd6570, with up to 2.2% steal.

| Case | 5569e67e | New |
|---|---|---|
| Saturation on local lanes, M/s | 20.6, 20.4, 22.7 | 21.0, 20.0, 23.1 |
| p99 at 4.8 M/s through agents, ms | 3.6, 5.3, 2.8 | 4.6, 5.5, 3.1 |

So local lanes lost nothing, and the p99 through agents is 0.2 to 1 ms worse. It misses the target of 3 ms.

After the fixes of B882 to B1023, three alternating runs of 5569e67e and e5de49ea, with up to 0.2% steal and no wrong answer:

| Case | 5569e67e | New |
|---|---|---|
| Saturation on local lanes, M/s | 24.2, 25.6, 25.3 | 24.5, 25.9, 26.4 |
| p99 at 4.8 M/s through agents, ms | 3.0, 2.1, 2.4 | 2.8, 2.8, 3.2 |
| p99 of a resize in that case, ms | 65, 41, 31 | 80, 49, 67 |

The gap through agents is as before. Resizes were slower in all three pairs, which was not investigated.

## What stands in the way

The tail at 14.4 M/s belongs to a few hosts whose capsules are refused although their network is idle. By reading, the cause is a hot tenant's endpoint, whose ring holds 1,000 to 2,000 forwards for a round trip of 15 ms (B902).
**That is not confirmed.** A build with rings of four times the size ran twice, around one run without it, from a cold start:

| Rings | Verified of 14.4, 19.2 and 24 M/s | The median host's p99, ms |
|---|---|---|
| Four times the size, with 13% steal | 92.8, 94.4, 93.9% | 1,200, 759, 945 |
| Unchanged, with 6% | 99.99, 98.6, 92.0% | 38, 48, 1,064 |
| Four times the size, with 8% | 100, 99.5, 99.4% | 79, 90, 228 |

The hosts' noise exceeds the effect. Larger rings would also quadruple the memory that a tenant can make a switch hold, so they were not kept. The next step is to count refusals by tenant and cause.

## The last table

**The question for a cluster.** About 30 fixes have changed the links and lanes since 101e97b5. Do they still carry the whole load on the same 27 hosts?
And with 2,048 switches on those hosts, does every client with a handle get its notice when a quarter fails with the leader (J8), and how soon (B654)?

**They do.** The method is as above, but the allocators had 8 vCPUs. The median switch host had 7 to 32% steal, and the worst up to 61%. Rounds of 7b5a23d6, 101e97b5 and 5569e67e alternated.
In the third round two generators of 7b5a23d6 never started, through a race in the set-up script. That run was repeated ten minutes later, with a23d0f5f, which has the same links. No answer was wrong in any run.

| Offered, M/s | Verified | p50, ms | p99, ms | 101e97b5: verified | p50, ms | p99, ms | 5569e67e: verified | p50, ms | p99, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.48 | 100, 100, 100% | 16, 13, 10 | 96, 80, 45 | 100, 100, 100% | 11, 13, 12 | 63, 80, 90 | 96, 95, 95% | 12, 12, 13 | 0.3, 0.4, 0.3 |
| 3.6 | 99.98, 100, 100% | 15, 14, 10 | 65, 76, 66 | 100, 100, 100% | 10, 14, 18 | 74, 83, 128 | 81, 78, 83% | 80, 89, 80 | 1.4, 1.7, 1.8 |
| 7.2 | 99.14, 100, 100% | 13, 11, 10 | 67, 64, 45 | 100, 100, 99.95% | 9, 14, 17 | 56, 106, 191 | 76, 69, 52% | 176, 178, 214 | 2.0, 2.4, 2.7 |
| **14.4** | **13.97, 14.35, 14.40 M** | **11, 15, 10** | **50, 175, 51** | 14.39, 14.33, 14.24 M | 10, 15, 14 | 45, 331, 467 | 56, 37, 22% | 392, 679, 1,229 | 6.0, 8.5, 10.7 |
| 0.48 again | 100, 100, 100% | 8, 10, 6 | 34, 63, 38 | 100, 100, 100% | 7, 11, 8 | 30, 64, 66 | 91, 84, 79% | 13, 13, 17 | 1.5, 3.2, 4.7 |

At 14.4 M/s the median host verified 100.00% in each run. One and two generators of 5569e67e's later runs were stopped while they deleted their tenants, and are not counted. 0.2.1 was not run again.

**The limit.** Before each round, bare links had a p50 of 3.2, 3.0 and 4.2 ms and a p99 of 47, 63 and 55 ms at 18 MB/s. At 66 MB/s they had 2.8, 4.4 and 4.2, and 47, 44 and 92.
Counted as above, the limit is a p50 of 7 to 10 ms, and the p50 at 14.4 M/s is **1.1 to 1.6 times that**. The p99 is 1.1 to 1.4 times a bare round trip's at 3.6 M/s, and **0.6 to 4 times** at 14.4.

The repeated run. Slashes separate the median load host, the 90th percentile and the last.

| Offered, M/s | 0.48 | 3.6 | 7.2 | 14.4 |
|---|---|---|---|---|
| p50, ms | 11 / 19 / 24 | 10 / 27 / 27 | 11 / 16 / 24 | 11 / 12 / 14 |
| p99, ms | 46 / 73 / 79 | 67 / 116 / 119 | 47 / 83 / 219 | 52 / 74 / 406 |
| A bare round trip beside it, p50 in ms | 3.6 | 3.8 | 3.4 | 3.1 |
| A load host's packets, thousands/s; none dropped | 23 | 23 | 25 | 25 |
| Its MB/s, and bytes for each capsule | 4, 108 | 19, 63 | 35, 58 | 67, 56 |
| Its agent's cores: computing, sending | 0.3, 0.4 | 0.3, 0.4 | 0.4, 0.4 | 0.4, 0.4 |
| Its generator's cores: user, kernel. Polling counts | 3.9, 0.4 | 3.4, 0.4 | 3.4, 0.3 | 3.5, 0.3 |
| Four packet threads' cores: computing, sending, waiting or stolen | 0.3, 0.5, 3.2 | 0.7, 0.9, 2.4 | 0.8, 0.7, 2.5 | 1.0, 0.5, 2.5 |

The machines mostly wait for the round trip, and the allocators for their disks 2% of the time. In the other runs a load host sent 17,000 and 22,000 packets/s at 14.4 M/s, and with 101e97b5 17,000 to 25,000.

**Why the last were last.** A shard's origins and backends run on the next load host. In the first run one host had 48% steal. It had 4% of its capsules refused, and the host before it, with 4% steal, had 31%.
Those two account for 97% of the shortfall. In the second run three hosts had 1 to 1.5% refused, and each of them or its successor had 12 to 21% steal. The earlier analysis looked only at a host's own steal, so this may also explain its six idle hosts.

**Beyond the load,** in one run from a cold start: 14.0, 18.8, 36.9 and **49.1 M/s** were verified of 14.4, 19.2, 43.2 and 76.8. At the last rate the generators could not send 11%. Of the rest, 28% were refused and 0.04% timed out.
At 0.48 M/s afterwards, 99.8% were verified at a p50 of 8 ms. The p99 over those 10 s was 876 ms, which includes the generator's backlog.

[site-run.md](site-run.md#the-power-loss-again) answers the second question.

### After the last fixes

**The question for a cluster.** The fix of B1227 changes the credits of every allocation that forwards, and B1300's changes the set-up of lanes. Does the main job between machines lose anything by them?

It does not. Three runs of 8c45c949 alternated with a23d0f5f on new hosts, whose median switch host had 4 to 14% steal, and whose allocators had 4 vCPUs. No answer was wrong, and both verified 100.00% up to 7.2 M/s.

| At 14.4 M/s | Verified, M/s | p50, ms | p99, ms |
|---|---|---|---|
| 8c45c949 | 14.30, 14.36, 14.40 | 15, 14, 12 | 376, 229, 135 |
| a23d0f5f | 14.36, 14.39, 14.31 | 13, 13, 18 | 247, 133, 386 |
| Bare links at 66 MB/s | | 2.7, 3.1, 2.2 | 96, 53, 103 |

On these hosts the p99 is 1.3 to 4.3 times a bare round trip's, and the p50 about twice the limit of 6 to 8 ms. One run of 8c45c949 from a cold start verified 14.2, 18.6, 32.3 and 37.9 M/s of the same four rates as above.
These generators were slower, and did not send a third of the last.
