# B277: a cell without a quorum refused a change that was willing to wait

**Found by** the independent reviewer of B257's fix, which caused it. A create with a queue timeout of 30 s was refused in a partition of 3 s.

**Cause.** The refusal ignored the queue timeout, of resizes too.

**Fix.** Unless another cell is left to try, such a request is repeated until the quorum returns.

**Test.** `test_changes_with_a_queue_timeout_outlast_the_lack_of_a_quorum` in `tests/faults/test_cell_without_quorum.py` failed without the fix.
Both cases of the reviewer pass.

**Cost.** If the quorum stays away, the call ends with a timeout instead of a refusal.
