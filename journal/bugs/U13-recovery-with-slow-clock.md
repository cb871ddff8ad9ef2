# U13: a recovery with a slow wall clock reused IDs and epochs

**Found by** reading. `test_recovery_refuses_a_clock_that_is_behind_the_backup` failed without the fix.
`RecoveryTest.ASlowWallClockReusesNoEpochOrId` covers a second recovery from one backup, with clocks 10 minutes behind.

**Cause.** IDs and epochs jump to the leader's wall clock, which nothing checked.

**Fix.** The time is the later of the wall clock and the steady clock, which the switches carry across a restore. The recovery is refused if that is behind the time of the backup, or
a sequence of the store or of a switch, which is at least the time of the last recovery.

**Rejected.** Refusing whenever the wall clock is behind the steady clock: after the correction of a fast clock, it stays behind for good.

**Limit.** If every switch has restarted, only the backup remembers a time, and the clock must be correct.
