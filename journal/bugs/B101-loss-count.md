# B101: the count of losses was 1.8 billion after a recovery

**Found.** The independent tester of the operator's tools. The metric showed it after one recovery.

**Cause.** The count was the epoch minus one, and a recovery takes the epoch from the clock.

**Fix.** A record keeps the number of epochs that recoveries have skipped. An allocation that 0.2.0 recovered has no
such number, which its epoch reveals. That recovery and the losses that 0.2.0 declared count as one, and later ones add to it.

**Test.** `test_recovery_counts_as_one_loss` in `tests/faults/test_operator_reports.py`, which fails on f9d3b18. The
tester's script and its control exit with 0. `StoredFormatTest.ARecoveryThatStoredNoSkippedEpochCountIsOneLoss` has the record of 0.2.0,
and fails with that part of the fix reverted.

**Cost.** A new field in the allocation's record and in the API.
