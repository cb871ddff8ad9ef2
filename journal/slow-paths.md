# Slow paths: the library's side of B717

**Problem.** Between machines the main job [collapsed](separate-machines.md). The library had fixed times that were made for one host, and took a delay for a failure.

**How it was measured.** Two load hosts and 8 switches in network namespaces on six cores. A user-space forwarder between two taps gave each direction a delay that changes every 10 to 100 ms, for a round trip of 3 to 50 ms.
It counted packets by record type. A token bucket allowed each host 20,000 packets/s. The load was 20,000, 200,000 and again 20,000 capsules/s, for 6 s each.

| Packets/s of one host at the peak, with the links of 5569e67e | Before | After |
|---|---|---|
| Bypasses | 13,399 | 0 |
| Endpoints' replies by UDP | 7,102 | 51 |
| Clock queries | 391 | 4 |
| Capsules by UDP, with retransmissions | 256 | 19 |
| Probes, and requests for lanes | 151, 11 | 304, 3 |
| TCP | 5,522 | 19,424 |
| **Verified at the peak, and from 1 s after it** | **40%, 28%** | **96.9%, 100%** |

Bypasses and their replies were 96% of the UDP packets, and kept the collapse going after the load had fallen.

## The design

The prober already has a round trip to each switch, which includes no endpoint and no queue of the channel. It publishes a `PathDelay` in each route, and every fixed time became a minimum.
[client.md](../docs/client.md#slow-paths) has the rules. A switch on the client's host has no delay, so nothing changes there.

| Option | Verdict |
|---|---|
| The round trip of the link | Plain UDP and containers have none, and it needs a field in shared memory |
| The round trip of the channel's replies | It includes the queue that credits must remove, so the target would follow it upward |
| No bypass while a link is open | A link outlasts a hung packet thread, and the time to detect a death would be the link's |
| 16 typical round trips | Built first. Real hosts have a median of 4 to 10 ms and stalls of 300 ms, which that takes for deaths |
| Twice the longest recent round trip, within 16 to 200 typical ones and 500 ms | Chosen |

**Credits** took the shortest round trip ever seen, plus 0.5 ms, as the most that a path without a queue needs. Jitter therefore looked like a standing queue, and the limit fell to 32 capsules.
At 50 ms that is 640 capsules/s. The others waited in the channel, where no timeout runs, and 50 ms without a reply ended the refusals. That is how operations came to take 26 s.

**Costs.** On a path with stalls, a dead switch is bypassed after up to 600 ms instead of 200 ms, and a dead endpoint's reads are repeated after up to 500 ms instead of 50 ms.
In overload such a path keeps a queue of up to an eighth of the timeout. A remote endpoint that stops with a full ring holds up its allocation's forwards for 500 ms, once.

## Overload

With paced links, each host was limited to 6.4 MB/s, and was offered about 1.4 times what that carries. Single runs on shared cores. Latencies include up to 1 s for which the generator offers a refused capsule again.

| | Verified | Timeouts | p99 | Verified from 1 s after the load fell, and p99 |
|---|---|---|---|---|
| The design above | 42% | 26% | 6.7 s | 84%, 3.9 s |
| With the four changes below | 68%, at a full link | 0.3% | 1.4 s | 100%, 146 ms as before |

**A wrong guess:** that replies always show a queue. Some links starved for a second or more. Their flows saw no reply in time, took that for an outage, and opened their credits.
The generator then emptied a second of refused capsules into the lane, where all timed out, and the next ones waited behind the dead frames. These four were measured only together:

- Silence ends no congestion while the switch answers probes.
- A capsule that stays unread for the path timeout, or times out, is a congestion if its flow has no replies.
- The reply to a first attempt is a sample even if the capsule has been repeated, and nothing is repeated during a congestion.
- The limit on held capsules lasts for 1 s after the sender has last reached it.

## Cold start

Each host started 87 channels at 120,000 capsules/s, with a limit of 10,000 packets/s and a queue of 1,000. Plain UDP filled the link, and the set-up of lanes lost its packets. Single runs.

| Change | Verified in the first 3 s | In the next 3 s |
|---|---|---|
| A window of 2 datagrams that doubles every 0.4 s, and a backlog that changes to the new lane | 32% | 43% |
| And a window for bypasses, no bypass while a switch answers other datagrams, 100 ms between requests for a lane, and slower doubling behind a queue | 96% | 100% |

After a warm-up of 1 s, the first row alone took the first 4 s from 59% to 100%. To hold every capsule until the lane exists was rejected: 1% of the tenants move or join at any time, and would set the p99.

**Waits.** A burst for a slow endpoint must be able to wait for longer than its timeout (K17), so no fixed deadline applies in the channel. A capsule expires there once another of its flow has timed out.
In the collapse below, that took the p99 from 10.4 to 1.9 s.

## What it still handles badly

- With 4,000 packets/s and a queue of 200 for 145 channels, lanes were never set up. [B900](bugs/B900-cold-start-fills-the-network.md) has the changes since, and B963 those of the set-up window.
- A flow keeps up to 256 capsules before it is refused. A path that carries fewer in a timeout times out the first of them ([B881](bugs/B881-B901-backlog-outlasts-the-timeout.md)).
- An endpoint's ring takes 1,000 to 2,000 forwards, because a chunk of 64 lines is left after 26 and 50 chunks are reserved. At a round trip of 15 ms that limits one endpoint to about 100,000 forwards/s.
  Forwards of 1,000 bytes confirm the cause: the ring holds 156, and 6,380 and 3,420 a second passed at round trips of 20 and 40 ms, which is one ring in 24 and 46 ms. Plain UDP passed 6,300 at 40 ms.
  Frames that cross into a free chunk would give at most 2.4 times as many, so the limit stays until a ring can grow.
