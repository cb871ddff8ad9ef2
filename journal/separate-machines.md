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
