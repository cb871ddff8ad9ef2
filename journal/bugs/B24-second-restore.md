# B24: a second restore deleted allocations of its backup

**Found.** The independent tester of the operator's tools. The operator restored an old backup and then a newer one.

**Cause.** The first recovery gave replayed tenants new IDs. The second took a copy with another ID for proof that the
stored tenant had been deleted.

**Fix.** A replayed tenant keeps its ID. A tenant is removed only if the copy records the deletion of its ID. A copy
with another ID and no such record updates the settings only.

**Test.** `test_second_restore_keeps_the_allocations_of_its_backup` and
`test_tenant_that_was_created_again_keeps_the_allocations_of_a_newer_backup` in `tests/faults/test_store_recovery.py`.
Both fail on f9d3b18. The tester's script and its control exit with 0.

**Cost.** None.
