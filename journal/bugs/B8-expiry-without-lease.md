# B8: a busy allocation expired while its switch had no lease

Found by the independent tester of the allocator.

**Symptom.** An allocation under constant traffic was deleted as idle while its switch refused capsules.

**Cause.** Refused capsules were not activity, and the idle time ran on.

**Fix.** The idle time of [B7](B7-expiry-on-delayed-report.md) restarts whenever the switch has no lease, and a pause of
the switch adds at most one report interval. Capsules with a valid token and an invalid program count as activity too.

**Failed attempts and rejected designs.** Counting the `rejected` counter was rejected on reading: it includes capsules
without a token, so a stranger could keep an allocation alive, and a client that waits out the pause sends no capsule at
all.

**Test.** `ExpiryTest.TimeWithoutALeaseIsNotIdleTime`. It failed without the fix.

**First case.** `ttl_deletes_busy_allocation_without_lease` and its control pass.

**Cost.** Expiry is postponed by a lapse of the lease.
