# B27: recovery missed a switch that was added after the backup

**Found.** The independent tester of the operator's tools. That switch answered for the old epoch after the new one had,
and stayed unregistered.

**Cause.** Recovery knew only the switches of the backup. Reading showed two more gaps: a switch that was still joining,
and one that had restarted since the backup, counted as empty without any confirmation.

**Fix.** Recovery registers the switches of the fleet file that no cell has, waits until every switch has confirmed that
it is empty, and then waits out one lease for a switch that nobody lists.

**Test.** `RecoveryTest.RegistersAndEmptiesASwitchThatWasAddedAfterTheBackup` and
`ANewEpochWaitsForAnIncarnationThatTheBackupDoesNotKnow`. Both fail with the fix taken out. The tester's script and its
control exit with 0.

**Cost.** New epochs serve 1.4 s later. A removed switch that is still in the fleet file is registered again.
