# B255: one switch that stayed off blocked its cell

**Found by** the independent reviewer of the fixes of K7, B143 and B176.

**Symptom.** Eight switches lost power in groups, and all but the last returned. No change was acknowledged, the last
switch's allocation was never lost, and `status` did not say why.

**Cause.** The voters had shrunk to the last switch, and only they could confirm their successors. That switch knew of no
peer, so it seemed able to keep its cell lease.

**Fix.** Most of all registered switches are a quorum too, and so is half if one has restarted. Every cold start therefore
needs half of them, which undoes the fix of B176. A switch that is silent alone is declared down. A cell without a quorum
reports a wait reason, so `status` shows a fault.

**Test.** `RollbackTest.HalfOfTheSwitchesEndAStaggeredPowerLoss`. `TheLastVoterDoesNotConfirm...` replaces a test that
asserted the wait, and checks the rollback that the wait prevented. `LastVoterTest` runs that test's drain and failover, and then
the rollback with each of the 64 sets of reachable switches.

**Limits.** Only the leader that admitted a switch knows of its restart. If it fails before it stores the new voters, exactly
half needs another switch or restart. If the last two switches stay off together, changes resume but their allocations get
no loss notice, since they may be serving each other. `KnownIssueTest` has an expected failure for each of these two.

**Cost.** B176 is open again, and B143 and K7 each have a further case.

**Since the second fix of [K7](K7-rollback-with-silent-switch.md),** failures do not shrink the voters, and no quorum depends on what one leader has seen. That ends the first limit.
Changes resume when most voters have returned.

**Ended by [one lease](../one-lease.md).** The quorum of a lease now counts all registered switches, so the last survivors depend on the leader, which announces their loss. `TheLastTwoSwitchesOfAStaggeredPowerLossGetALossNotice` was the expected failure.
