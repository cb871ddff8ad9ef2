# Pacing a link by its path

**Problem.** Between machines the main job collapsed (B717). [separate-machines.md](separate-machines.md) has the tables and the network's limit. A link sent every 50 us whatever its
round trip, and the hosts ran out of packets. Bare TCP had its best latency near one send for each link and round trip. The last commit with the fixed interval is 5569e67e.

## The measurement

| Source of the round trip | Verdict |
|---|---|
| The kernel's `TCP_INFO` | A system call for each send. It includes delayed acknowledgements, ends at a proxy, and a tunnel has none |
| A heartbeat that ends each send, and that the peer's next send echoes | Chosen. It costs 16 bytes for each send and no packet under load, and it runs in a simulation |

The switch sends an eighth of an interval after each send of the relay, and otherwise at twice the interval. So replies rarely wait for a second interval, and they carry TCP's acknowledgements.

## The interval

One run each on 27 hosts, with 11 to 16% steal on the load hosts. All three had the frame encoding, an earlier window and the probes, but the library still fell back to UDP after fixed timeouts.
No link gave a wrong answer. Latencies are the median host's. [bench/link_pacing](../bench/link_pacing) has the three as patches.

| Interval | At 0.48 M/s: p50, p99 in ms | At 3.6 M/s: verified, p50, a load host's packets/s | Verified of 14.4 M/s |
|---|---|---|---|
| 50 us (5569e67e, other hosts) | 24, 328 | 64%, 153 ms, 85,000 | 1.1 |
| The queueing delay: the round trip less its least value | 14, 137 | 93.5%, 24 ms, 17,200 | 4.7 |
| A budget for the host, as a fixed 4 ms for each of its 48 links | 14, 68 | 97.4%, 17 ms, 12,800 | 6.1 |
| One send for each round trip | 17, 63 | 98.0%, 19 ms, 11,500 | 10.0 |

So pacing and encoding by themselves ended the collapse up to 3.6 M/s. At 14.4 M/s the library's own UDP still filled the network, until [slow-paths.md](slow-paths.md). Single runs on such hosts rank the last two only weakly.

A budget needs the host's packet rate, which nobody knows, and would delay every frame on a fast network. One send for each round trip adds half a round trip on a long and idle path.
**The interval is therefore twice the queueing delay, between an eighth and five quarters of the round trip.** That is the last row on those hosts, and no wait on an idle path.
With the library's changes it verified 14.15 of 14.4 M/s, at a p50 of 15 ms.

At first only 0.2 ms of delay were ignored. On one machine at 4.8 M/s, the busy threads' own rounds then passed for queueing: the p99 was 4.3, 3.7 and 3.4 ms, against 3.1, 2.9 and 3.0 before. Now 1 ms is ignored.

One link for each pair of hosts was not built, because a real switch has a host of its own.

## The window

Fair shares apply before the link's buffer, the kernel's and the path's queues, which held seconds at 1 Mbit/s (B864). The window bounds all three in time. `LinkPacerTest` simulates the links of a host on a shared path, and
refuted five versions of it:

| Version | Failure in the simulation | Now |
|---|---|---|
| A send takes the whole window | Stop and wait: 18% of 1 Mbit/s | A send is at most a quarter |
| It shrinks above 50 ms of delay | 400 links at 10,000 packets/s carried 19%, because packets and not bytes made that delay | 100 ms, above a base that rises if the smallest window does not help. All is carried after 4.5 s |
| The rate is the bytes in flight over one round trip | Bytes that had arrived without an echo counted, and 229 ms were queued | The time counts from the first of those bytes |
| An end that its window had stopped also waited for the interval | 70% of a slow path | The echo releases it. Over 80% |
| Any late echo at the smallest window counts toward a rise of the base | Stalls of 600 ms left a standing queue of 327 ms. A fault test had shown it once | Only echoes of sends that span 0.5 s at that window |

**What it handles badly.** After a route becomes longer, the interval and the window need some seconds to follow ([B968](bugs/B968-longer-route-counts-as-a-queue.md)).
An idle link costs about 30 packets a second.

## Other paths, on one machine

Single runs of the main job's mix, on eight cores of a busy machine. No answer was wrong.

| Path | Verified | p50, p99 in ms |
|---|---|---|
| 2 hosts with 20,000 packets/s and 100,000 capsules/s each, 16 switches | 100% | 4.8, 19 |
| 2,500 packets/s for 41,000 capsules/s, 12 switches | 100%, against 80% for 5569e67e | 16, 80 against 116, 1,107 |
| 1% and 5% loss toward the tenants, 50,000 capsules/s | 100% | 0.7, 12 and 1.1, 45 |

**A cold start remains the weak point.** Tenants begin on plain UDP, and the first row's hosts are full at a tenth of that load. Each lane's proof of reach then added a TCP connection of a dozen packets.
A process now tries its last secret first. That cut a host's connections from 1,295 to 264 and 158. The first 6 s verified 99.0 and 96.9% against 96.2%, still with a p99 of 0.8 to 0.9 s.
