# B29: a tenant was billed another's capsules after a restore

**Found.** The independent tester of the operator's tools. A tenant that never had an allocation showed 5,000 capsules.

**Cause.** Switches count by tenant ID, and the recovery issued the lost IDs again.

**Fix.** Replayed tenants keep their IDs, and later IDs start above both the highest replayed one and the wall clock in
seconds.

**Test.** `test_recovery_bills_no_tenant_for_another` in `tests/faults/test_store_recovery.py`, which fails on f9d3b18.
The tester's script and its control exit with 0.

**Cost.** Tenants that are created after a recovery have IDs of ten digits.
