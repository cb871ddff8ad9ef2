# B968: after a route became longer, channels refused capsules for good

**Found by** a tester of links. The round trip rose from 1 to 150 ms, without a queue. From then on 24 to 55% of 1,000 capsules/s were refused.

**Cause.** The credits' base round trip rose only at the least limit, so it stopped just where the path still looked congested.

**Fix.** The base is at least the shortest of the last eight probes, which wait neither in the channel nor in its lane. 2% were refused in the first 15 s, and none afterwards.

**Test.** `CreditsTest.LongerRouteIsNoQueueOnceTheProbesShowIt`.

## The link's latency

The link also took the difference for a queue, so the median stayed at 1.8 round trips until it ended.

| Option | Verdict |
|---|---|
| A least round trip that expires | It forgets the standing queue of a host at its packet limit, and each such step lengthens that queue |
| A pause that drains the queue | One link's pause drains nothing, and the links of different hosts cannot pause together |
| A steady excess counts as the route's, and stops counting when the round trip changes | Chosen. The least round trip stays, so no error accumulates |

`RouteDelayEstimator` waits for eight periods within an eighth of the excess, and then moves an eighth in each. A link thus at most doubles its sends before it sees their effect.

| | Before | After |
|---|---|---|
| Median at 150 ms, real processes | 290 to 300 ms | 163 ms, as on a link that started there |
| Simulated, 48 links at 5,000 packets/s: p50, p99, packets | 14.5, 20.6 ms, 119,996 | The same |
| The same with 200 links | 57.0, 77.6 ms, 120,008 | 57.5, 79.8 ms, 119,989 |

**Tests.** `LinkPacerTest.LongerRouteHasTheLatencyOfALinkThatStartedOnIt` and `SteadyQueueStaysShortAndIsNotTakenForALongerRoute`.

**Limit.** A route whose round trip keeps varying by over an eighth of its increase cannot be told from a queue.
