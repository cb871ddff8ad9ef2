# B259: a second crash got no loss notice

**Found by** the independent reviewer of the fixes of K7, B143 and B176.

**Symptom.** In a cell of three, a switch that crashed 0.95 s after another was never declared down.

**Cause.** It had not confirmed that the first was down, so the first counted as a peer that might grant its cell lease.

**Fix.** A switch that still seems to answer when another is declared down is not listed as unaware of that.

**Failed attempt.** Counting no peer that is down broke `SwitchesThatReturnDuringAPartition...`: the empty switches of the
serving side were declared down first, and then the rest.

**Test.** `SmallCellPartitionTest.ACrashJustBeforeAnotherIsDeclaredGetsALossNotice`.

**Cost.** None since [B143](B143-lost-epoch-in-partition.md)'s exclusions: a switch counts as aware only if it has confirmed one.
