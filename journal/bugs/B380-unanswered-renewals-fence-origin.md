# B380: an origin's unanswered renewals fenced it

**Found by** the independent reviewer of B357's fix, which caused it.

**Symptom.** While a cache had no switch, the allocator's answers were dropped twice for 13 s. The origin stayed fenced in the new epoch.

**Cause.** Each renewal raised `metadata_version`. One that was applied but timed out counted as foreign, and two looked like a takeover.

**Fix.** The origin renews only with the linearizable read that it has made since B314.

**Rejected.** Counting a timed-out update as the origin's own: that version may be half of a successor's record.

**Test.** `test_origin_outlasts_renewals_that_time_out` in `tests/faults/test_cache_availability.py` fails without the fix. Two tests waited for
a renewal's update. `CacheLeaseTest.SuccessorWaitsFromItsRegistrationAsTheEndpoint` now waits for the read.
`test_origin_does_not_count_its_own_late_lease_renewal` waits for the new epoch, and its foreign update keeps the metadata so that it still counts.

**Cost.** A renewal takes effect at the next maintenance, up to 0.25 s later.
