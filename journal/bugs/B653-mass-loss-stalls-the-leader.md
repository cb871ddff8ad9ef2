# B653: a power loss at full size stalled each leader for seconds

**Found by** [the site run](../site-run.md).

**Symptom.** A quarter of 2,048 switches was declared down after 1.75 s. The ledger thread then stalled for about 5 s and lost the leadership, and so did the next leader.
The last `lost` notice came after 7.9 s.

**Cause.** Found by reading, not by a profile. Every release of memory, and every switch that became healthy again, started a pass over all 7,000 lost allocations.
One pass had no limit on its placements, and a tick none on its passes.

**Fix.** The passes of one tick share a budget of about 13 ms, and continue in the next tick. Requests wait while they place allocations in bulk, so that none takes their room.

In the next run the leader stayed, but the notices were [still late](B654-site-power-loss-is-late.md).

**Test.** `RelocationTest.FreedMemoryAfterAMassLossIsGrantedInSeveralTicks`.
