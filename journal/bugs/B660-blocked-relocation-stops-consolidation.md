# B660: one allocation that fitted nowhere stopped consolidation in the whole fleet

**Found by** a reading of the code while adding rack groups to the simulator.

**Cause.** Consolidation yielded to every lost allocation and every drain. A tenant's allocation that is confined to a failed rack stays lost,
and a blocked drain lasts, so the spares filled up for as long.

**Fix.** It yields only to relocations that have not yet failed at every step.

**Test.** `ConsolidatorTest.ALostAllocationThatFitsNowhereDoesNotStopIt`.
