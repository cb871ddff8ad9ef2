# B281: a queue timeout does not run while the cell lacks a quorum

**Found by** the independent tester who checked request histories, in two of two runs. The control passed.

**Symptom.** With two of three switches cut off, a create with a queue timeout of 1 s was granted after 10 s.

**Cause,** by reading. The fix of B277: `Leader::CheckQuorum` returns `UNAVAILABLE` without storing a deadline, and the
replica repeats the request.

**Open.** No fix has been tried.

**Test.** `test_queued_create_ends_at_its_timeout_in_a_cell_without_a_quorum` in `tests/faults/test_waiting_changes.py` is
the expected failure.
