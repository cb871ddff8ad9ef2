# B223: the refill of the tenant log evicted the newest changes

Found by the independent tester of the operator's tools. With 28,000 tenant names, a recovery lifted 7 of 12 recent suspensions.

**Cause.** A new leader sends every record again, and a switch dropped entries in their order of arrival.

**Fix.** Each entry comes with the time of its change. The switch keeps the newest, once each. Switches of 0.2.0 still go by arrival.

**Test.** `RollbackTest.ARefillOfTheTenantLogEvictsNoNewerChange`, which fails if the switch ignores the time. The tester's script now passes.
