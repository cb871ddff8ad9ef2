# B248: an origin was fenced by its own takeover record

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** An origin that took over during a pause of the allocators did not resume in the next epoch.

**Cause.** Its two updates were stored after its lease had ended, and counted as a successor's.

**Fix.** An origin records the versions that its own conditional updates create, and counts only the others.

**Test.** `test_origin_resumes_after_its_own_late_takeover_record` passes without the fix, because `Serve` now waits for that record
(B123). A late renewal of the lease is still such an update: `test_origin_does_not_count_its_own_late_lease_renewal` fails without the fix.

**Cost and limits.** An own update with an unknown outcome counts as foreign.

**Since B380** a renewal is a read, so no late update occurs in that test. A reviewer showed that it now passes without this fix, which the
updates of a restoration and of a late takeover record still need. No test covers those.
