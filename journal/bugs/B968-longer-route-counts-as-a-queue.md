# B968: after a route became longer, channels refused capsules for good

**Found by** a tester of links. The round trip rose from 1 to 150 ms, without a queue. From then on 24 to 55% of 1,000 capsules/s were refused.

**Cause.** The credits' base round trip rose only at the least limit, so it stopped just where the path still looked congested.

**Fix.** The base is at least the shortest of the last eight probes, which wait neither in the channel nor in its lane. 2% were refused in the first 15 s, and none afterwards.

**Test.** `CreditsTest.LongerRouteIsNoQueueOnceTheProbesShowIt`.

**Still open.** The link takes the difference for a queue, so the median stays at 1.8 round trips until it ends. A least round trip that expires would also forget the standing queue of a host at its packet limit,
and each such step would lengthen that queue.
