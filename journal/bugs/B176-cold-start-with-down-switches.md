# B176: a stall stopped a cell whose drained switches were down

**Found.** The independent reviewer of the store's fixes. After a pause of 3 s the cell waited for switches that had
been stopped on purpose.

**Cause.** The fix of B148 made such a pause a cold start, which counted every registered switch.

**Attempt, undone.** Switches that the ledger had as down were not awaited. That let one switch confirm a rolled-back
store, which was [B197](B197-rollback-confirmed-by-minority.md).

**Second attempt, undone.** A cold start counted only the voters of K7's fix, which excluded the switches that were down or
draining. Then a few voters could block the cell: [B255](B255-staggered-power-loss.md) and [B258](B258-drain-shrinks-voters.md).

**Open.** Half of the switches must be able to resume changes after a power loss. So fewer than half cannot confirm a store.
Starting the stopped switches, or removing them, ends the wait.

**Test.** `RollbackTest.AColdStartAwaitsNoSwitchThatWasDrainedAndStopped`, an expected failure.

**Why no rule closes it.** The stopped switches could have been started while the others were cut off, and have acknowledged a change, as B255 and B258 require.
If the disks then went back, the ledger and the answering switches would be the same as in this case.

**Since the second fix of [K7](K7-rollback-with-silent-switch.md),** only voters acknowledge, but a cold start still needs half of all switches. Stopped switches also stay voters if no others
can replace them, so remove those that stay off.
