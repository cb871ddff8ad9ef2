# B26: two epochs answered after a recovery

**Found.** The independent tester of the operator's tools. An allocation had moved to another cell after the backup, and
that cell was cut off during the recovery.

**Cause.** Each cell waited only for its own switches.

**Fix.** A recovering cell asks every other cell whether its switches are fenced, and places nothing until all have said
so. `capsule status` names what a recovery waits for.

**Test.** `RecoveryTest.ANewEpochWaitsForTheSwitchesOfOtherCells`, which fails with the fix taken out. The tester's
script and its control exit with 0.

**Cost.** One silent switch delays the recovery of all cells until it answers or is removed. Two new kinds of cell
message, so a recovery of several cells needs every allocator upgraded.
