# B129: a rollback to the middle of a recovery halted nothing

**Found.** The independent tester of the operator's tools. The cell answered from the old store, and reused an ID.

**Cause.** The detector was off for as long as the stored `recovering` flag was set.

**Fix.** It is off only in the leader that recovers, until its raised head is committed.

**Test.** `RecoveryTest.ARollbackToTheMiddleOfARecoveryHaltsTheCell`, which fails with the fix taken out. The tester's
script and its control exit with 0.

**Cost.** None.
