# B176: a stall stopped a cell whose drained switches were down

**Found.** The independent reviewer of the store's fixes. After a pause of 3 s the cell waited for switches that had
been stopped on purpose.

**Cause.** The fix of B148 made such a pause a cold start, which counted every registered switch.

**Attempt, undone.** Switches that the ledger had as down were not awaited. That let one switch confirm a rolled-back
store, which was [B197](B197-rollback-confirmed-by-minority.md).

**Fix.** A cold start counts only the voters of K7's fix, which exclude the switches that are down or draining. A switch
that returns cannot outvote the earlier voters until a quorum of them knows, so B197 stays fixed. Switches that lose power
together with most of their cell, without a drain, are still awaited.

**Test.** The two `RollbackTest.AColdStartAwaitsNoSwitch...`, which failed without the fix.
