# B128: recovery skipped a cell that had not halted

**Found.** The independent tester of the operator's tools. That cell's switches had restarted. It revived a token and
reused an ID.

**Cause.** The cells share one store, but only those that noticed its rollback were recovered.

**Fix.** A recovery halts every cell, and then recovers each.

**Test.** `test_recovery_covers_a_cell_that_has_not_noticed_the_rollback` in `tests/faults/test_store_recovery.py`,
which fails on f9d3b18. The tester's script and its control exit with 0.

**Cost.** A recovery also empties a cell that happened to lose no write.
