# B197: one switch of five confirmed a rolled-back store

Found by the independent reviewer of the follow-up fixes. The fix of B176 caused it.

**Symptom.** After a rollback of all disks and with a partition, a cell omitted an acknowledged allocation and granted a new
one, although four of its five switches knew of the lost change.

**Cause.** A cold start did not await the switches that were down, and read that from the very ledger that was in doubt.

**Fix.** B176's change was undone. K7's fix later made it safe to count fewer switches: those that return acknowledge
nothing until the earlier voters know of them.

**Test.** `RollbackTest.SwitchesThatReturnAcknowledgeNothingWithoutTheEarlierVoters`.
