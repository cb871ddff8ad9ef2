# B970: A second recovery reused the epochs of a managed allocation

**Found by** a tester, on real processes. After one recovery, 40 clears and a second restore, the new epoch was below one that had served. Open handles got no loss
notice, and later ran on zeroed memory.

**Cause.** A recovery takes its epochs from the clock in seconds. [B130](B130-epochs-outrun-clock.md) paced only the Relocator's placements. A clear, the growth of a lost allocation
and the placement of a whole affinity group started epochs without that check.

**Fix.** All four ask `LedgerState::IsEpochTooEarly`. An epoch now waits until the clock has reached it. The former rule, 1 s after the last loss, let a clear lead the clock by one,
so it applies only if the clock has been set back by over 2 s.

The tester also noted that waiting changes were retried during a halt, and so between the slices of a recovery. They no longer are. That has no test.

**Tests.** `RecoveryTest.ASecondRecoveryReusesNoEpochOfAClear` and `NeitherAGrowthNorAGroupPlacesAnEpochAheadOfTheClock` fail without the fix.

**Cost.** After a recovery, an allocation that has had more clears and losses than seconds waits up to 1 s for each further one. A fleet without a recovery never waits.
