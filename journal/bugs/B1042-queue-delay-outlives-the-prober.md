# B1042: cache reads of a closed client did not bypass a silent switch

**Found by** a tester of the library, as a regression of a8d4f1ae. The round trip grew from 1 to 15 ms, the client was closed, and the switch fell silent. Every read failed.

**Cause.** Behind a queue, a read bypasses only a switch that misses probes. The last queue delay stayed after the prober had stopped.

**Fix.** The prober clears the queue delay as it stops, so the timed bypass applies again.

**Test.** `ProberTest.NoQueueDelayOutlivesTheProber`.

**Still open.** With a running prober and only TCP stopped, a read waits 531 ms instead of 286. An overdue link also occurs in the congestion of B900, so it is no safe reason to bypass.
