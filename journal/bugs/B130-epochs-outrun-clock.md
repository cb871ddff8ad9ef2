# B130: a second recovery reused epochs

**Found.** The independent tester of the operator's tools. A switch had restarted 60 times in 20 s after the first.

**Cause.** A recovery takes the epoch from the clock in seconds, and losses could come faster.

**Fix.** An epoch that is ahead of the clock is placed 1 s after its loss. The notice is not delayed.

**Test.** `RecoveryTest.ASecondRecoveryReusesNoEpochOfACrashLoop`, which fails with the fix taken out. The tester's
script and its control exit with 0.

**Cost.** An allocation with more losses than seconds since a recovery serves again up to 1 s later.
