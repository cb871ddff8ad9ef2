# B25: the backup of a halted store replaced a good file

**Found.** The independent tester of the operator's tools. After every disk was lost, the regular backup job saved the
empty store and exited with 0.

**Cause.** `SaveBackup` checked only that the store had been initialized.

**Fix.** Every cell's head must be confirmed in the copy, and then be renewed as confirmed. The renewal matters, because
a rolled-back head keeps its old confirmation until the next election.

**Test.** `test_backup_of_an_unconfirmed_store_keeps_the_file` in `tests/faults/test_store_recovery.py`, for a halted
and a waiting cell. Both fail on f9d3b18. The tester's script and its control exit with 0.

**Cost.** A backup waits for one renewal, and is refused while any cell is halted, waiting or without a leader.
