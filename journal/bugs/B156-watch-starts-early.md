# B156: a watch started before an acknowledged change

Found by the independent tester of the request history.

**Symptom.** A watch opened right after a resize had an earlier revision in 378 of 638 tries, and after a token rotation
the revoked token in 116 of 657.

**Cause.** A change is answered before its last revision commits, and the mirror waited only for the sequence that was
committed when it asked.

**Fix.** The mirror asks each cell twice. The first answer follows that commit, so the second has its sequence.

**Test.** `faults/test_replica_knowledge.py`, `test_watch_starts_with_the_change_that_was_just_acknowledged`. It failed
without the fix.

**First case.** `watch_starts_before_acknowledged_change` and its control pass.

**Cost.** One more store transaction before a watch's first list, shared by concurrent watches.
