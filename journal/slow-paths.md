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
