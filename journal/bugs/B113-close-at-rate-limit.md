# B113: an origin that closed at the rate limit kept its lease

**Found by.** The independent tester of the services.

**Symptom.** Its successor waited 5.6 s.

**Cause.** The capsule that releases the lease was throttled, and the closing server ignored the completions.

**Fix.** It handles them, and after a throttled one the origin repeats its swaps one at a time, the release first.

**Test.** `test_origin_that_closes_at_the_rate_limit_releases_its_lease` in `tests/faults/test_cache_waits.py` was
an expected failure before. The reproduction script and its control exit with 0.

**Cost.** Closing takes up to 2 s at the rate limit.
