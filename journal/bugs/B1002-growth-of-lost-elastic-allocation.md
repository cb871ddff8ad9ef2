# B1002: The leader aborted as it grew a lost elastic allocation

**Found by** the simulator, with slices of one step: `simulate_fleet 13000403`. It was not seen on real processes.

**Cause.** The shares of a switch are computed in slices. An allocation that was lost meanwhile, but still held revoked blocks of that switch, passed the check that
its share was current. The growth then looked up switch 0.

**Fix.** That check requires a primary.

**Test.** That seed is among the `ShortSliceSeeds`, and aborts without the fix.
