# B281: a queue timeout does not run while the cell lacks a quorum

**Found by** the independent tester who checked request histories, in two of two runs. The control passed.

**Symptom.** With two of three switches cut off, a create with a queue timeout of 1 s was granted after 10 s.

**Cause,** by reading. The fix of B277: `Leader::CheckQuorum` returns `UNAVAILABLE` without storing a deadline, and the
replica repeats the request.

**Fix.** `CheckQuorum` stores the queue deadline, and refuses with `RESOURCE_EXHAUSTED` after it. The deadline is no earlier than
the refusal of the same request without a queue timeout. Otherwise a short timeout would turn a brief pause into a refusal.

**Test.** `test_queued_create_ends_at_its_timeout_in_a_cell_without_a_quorum` and the next test in
`tests/faults/test_waiting_changes.py` fail without the fix.

**Cost.** One stored entry for each such request.
