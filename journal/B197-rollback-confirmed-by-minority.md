# B197: one switch of five confirmed a rolled-back store

Found by the independent reviewer of the follow-up fixes. The fix of B176 caused it.

**Symptom.** After a rollback of all disks and with a partition, a cell omitted an acknowledged allocation and granted a new
one, although four of its five switches knew of the lost change.

**Cause.** A cold start did not await the switches that were down, and read that from the very ledger that was in doubt.

**Fix.** B176's change is undone: half of all registered switches must answer. Exempting only drained switches has the
same flaw, because a drain can have ended in the lost part.

**Test.** `RollbackTest.AColdStartAlsoAwaitsTheSwitchesThatTheLedgerHasAsDown`, which replaces B176's test. It failed
without the fix.

**First case.** `rollback_confirmed_by_minority` and its control pass.

**Cost.** B176's wait is back.
