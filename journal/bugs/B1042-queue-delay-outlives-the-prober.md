# B1042: cache reads of a closed client did not bypass a silent switch

**Found by** a tester of the library, as a regression of a8d4f1ae. The round trip grew from 1 to 15 ms, the client was closed, and the switch fell silent. Every read failed.

**Cause.** Behind a queue, a read bypasses only a switch that misses probes. The last queue delay stayed after the prober had stopped.

**Fix.** The prober clears the queue delay as it stops, so the timed bypass applies again.

**Test.** `ProberTest.NoQueueDelayOutlivesTheProber`.

## With a running prober

If only TCP stopped, a read still waited 531 ms instead of 286, because the longer route counted as a queue for 60 to 120 s. An overdue link also occurs in the congestion of B900, so it is no safe reason to bypass.

**Fix.** The prober uses the estimator of [B968](B968-longer-route-counts-as-a-queue.md). A full queue is steady too, so a lost probe restarts it. The read now waits 288 ms, against 277 on a route that was always that long.
In the 2 s until a route is recognized, the read waits for the tunnel, which [B964](B964-change-to-a-tunnel-takes-15-round-trips.md) has made quicker.

**Tests.** `SwitchPathsTest.LongerRouteIsNoQueueUntilItsRoundTripVaries` and `SteadyQueueThatDropsProbesIsNoLongerRoute`.
