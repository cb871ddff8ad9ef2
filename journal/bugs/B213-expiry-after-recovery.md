# B213: after a recovery the TTL deleted allocations of tenants that were still sending

**Found by** the independent tester of the operator's tools. The tenants had no new credential yet.

**Cause.** A recovery revokes every token and credential, and the idle time ran from its end.

**Fix.** A recovered allocation is marked in the ledger, and does not expire until its switch reports an executed
capsule.

**Rejected.** Counting any renewal as the first use: an operator who loads a snapshot would start the TTL of a tenant
that is still locked out.

**Test.** `test_ttl_starts_with_the_first_capsule_after_a_recovery` in `tests/faults/test_locked_out_tenants.py` failed
without the fix. The tester's script exits with 0.

**Cost.** One additive field. An allocation that gets no capsule after a recovery stays until it is deleted.
