# B347: a denied repeat beside a silent allocator lost the counts of a reset

**Found by** the independent tester of the data plane and clients. It is a gap in the fix of B298.

**Symptom.** A reset of heavy hitters timed out. Its repeat was denied while an allocator was paused, and its counts were in no report.

**Cause.** A denial after an unanswered attempt becomes `kUnknown`, and the object took every `kUnknown` of a repeat for a dropped result.

**Fix.** It forgets the request ID only for the three errors that say so. Their messages identify them, so no protocol changes.
That also covers a closed client, and a denial that the allocator itself turns into `UNKNOWN`.

**Test.** The case with paused allocators of `test_next_reset_reports_the_counts_of_one_that_timed_out` in
`tests/faults/test_heavy_hitters.py` failed without the fix. The next test there checks that a dropped snapshot blocks no later reset.

**Cost.** Those three messages must not change.

**A race in the second test.** It failed once in CI. It reads the request ID from the audit log, and a probe under load found no record
there yet, and three 1.5 s later. The test now waits for one. Its assertions are unchanged.
