# B28: a restore reused the IDs of an added cell

**Found.** The independent tester of the operator's tools. An allocation ID was issued to two tenants.

**Cause.** The restore halted only the cells that had records in the backup, so the others started from ID 1.

**Fix.** The restore writes a halted record for every cell of the fleet file, and the recovery moves its IDs.

**Test.** `test_restore_reuses_no_id_of_a_cell_that_the_backup_lacks` in `tests/faults/test_store_recovery.py`, which
fails on f9d3b18. The tester's script and its control exit with 0.

**Cost.** None.
