# B227: nothing expires on a switch of 0.2.0 (open)

**Found by** the independent tester of the operator's tools. Between the upgrade of the allocators and that of a switch, its idle
allocations stay.

**Cause.** Since the fixes of B7 to B9, an expiry needs the switch's own idle time, which 0.2.0 does not report.

**Why it stays.** Such a switch reports the same counters for an idle allocation as for one that gets only memory commands, or whose
capsules it refuses without a lease. Expiring by them is B8 and B9, which deleted allocations in use. No change was tried. The changelog
has the upgrade step.

**Test.** `KnownIssueTest.AnIdleAllocationExpiresOnASwitchThatReportsNoIdleTime` is an expected failure.
