# Credits

**Problem.** Three collapses had one cause: nothing told `Submit` that a path was full.

| Bug | Symptom |
|---|---|
| [K17](bugs/K17-slow-endpoint.md) | 1,811 of 2,000 forwards to an endpoint that serves 200 a second timed out |
| [K17](bugs/K17-overload-collapse.md) | Merged UDP traffic stayed below its rate after a stall. At twice the capacity the p99 was 290 to 781 ms |
| [B106](bugs/B106-dead-switch-takes-slots.md) | A burst for a silent switch filled a small channel |

An experiment with a fixed limit of 1,024 pending capsules took the p99 in overload to under 3 ms. But 512 cost throughput, and 1,024 refused
up to 1.5% below capacity, so the limit must follow the path.

**Options.** Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Delivery rate times the shortest round trip, always on | With hits from a near switch and misses from a far endpoint, the shortest round trip says nothing about the mean, and the limit falls to its minimum. An endpoint that answers groups never gets one ([B273](bugs/B272-B273-B274-endpoint-window.md)) |
| The endpoint returns the credit of a deferred forward with a message | An event loop does not receive again until the next forward, which has no credit. A dead endpoint returns nothing, so its misses starve the hits |
| Refuse a burst beyond the credits | Programs submit thousands of capsules before their first `Poll` |
| A limit that exists only while replies show a standing queue | Chosen |

**The controller** (`client/credits.cc`) runs for each allocation of a channel, every 10 ms, and down to every 1 ms while they are used up.

- The evidence is the *smallest* delay in the interval, as in CoDel, so a mix of near and far replies is no queue. Two intervals in a row must show it, because the first after a pause may hold only old replies.
- The delay is measured up to the previous poll, so a slow caller is no queue either.
- Hits overtake an endpoint's queue, so its replies are also measured apart, against an eighth of the timeout. Deferred replies are not measured, which returns their credits without a message.
- The limit loses only the excess: the delivery rate times the delay beyond the target of 0.5 ms.
- A burst has no replies to go by. So capsules that can forward wait in the channel beyond 64, and the limit grows with the endpoint's replies. After 50 ms without any it doubles in each interval, which serves dead endpoints and those that answer groups.
- The last sixteenth of `max_pending` is kept for other switches and for follow-ups, whatever the size of the channel. That ends B106.

**A wrong guess.** In congestion the limit first grew by an eighth in each interval. On a simulated path of 20 ms the round trip then reached 33.6 ms, because
four increases passed before the first showed. It now grows by an eighth in each round trip.

Any standing queue first made `Submit` refuse. On a loaded machine that broke the services' tests, which keep 48 capsules pending and rely on `Submit`. A sender with a
fixed window cannot cause a collapse, so refusals now also need a backlog that has grown by a quarter, and beyond 256.

**Costs and limits.**

- A channel with one switch gets 15/16 of `max_pending`.
- When an endpoint dies with 64 forwards outstanding, the allocation's other capsules that can forward wait up to 60 ms, once.
- An endpoint that is silent for too long cannot be told from a dead one, so a burst still floods it: after 50 ms, or for a [slow one](bugs/B560-pause-of-a-slow-endpoint.md) up to half the timeout. So does one that serves fewer than 64 forwards within the timeout.
- An endpoint that moves its forwards into a queue of its own must bound that queue itself, as the cache's origin does.
- `Submit` can return false after 2 ms of a standing queue, instead of after 125 ms.

## Overload of one switch on lanes

15 tenants with four clients each offered 12 M/s for 2 s to a switch that carries 3 to 4 M/s, with `max_lag_ms = 2`. Single runs on shared cores.

| Change | Caches: p99 in overload, p99 from 0.2 s after it, timeouts | Balancers: the same |
|---|---|---|
| None | 1,117 ms, 165 ms, 3,882 | 1,198 ms, 58 ms, 41,207 |
| The first pending count outlasts a queue while credits are short | 808 ms, 10 ms, 305 | 552 ms, 14 ms, 18,917 |
| And a slice of the switch serves endpoints' lanes before channels' | 200 ms, 4 ms, 0 | 296 ms, 5 ms, 0 |

The limit removed the path's queue after each sighting, so the backlog grew among the held capsules and was never compared with an earlier one. And the switch took
its lanes in turn, so a busy endpoint's lane fell 100 ms behind while the other endpoint's replies showed the channel no queue.

What remains is the backlog of the first 30 ms, before the congestion is recognized. Those capsules were accepted, and take 250 ms to drain.
- Recovery of merged UDP traffic after a stall is not shown. `test_rate_after_stall.py` failed its one run with credits, at 4.2 M/s with a saturated generator on a loaded machine, and keeps its mark.
