# B298: a denied repeat lost the counts of a reset

**Found by.** The independent tester of the clients.

**Symptom.** A reset of heavy hitters timed out, and its repeat met a suspension of the tenant. Its counts were in no report.

**Cause.** The object dropped the request ID on every refusal but `kUnauthenticated`.

**Fix.** It keeps the ID whenever a refusal concerns only that copy: a denial, a failed precondition such as a halted cell, or a cancellation.

**Test.** `test_next_reset_reports_the_counts_of_one_that_timed_out` in `tests/faults/test_heavy_hitters.py`, with a denied repeat.

**Cost.** If the first call had itself been refused with `kFailedPrecondition`, resets repeat that refusal until the allocator has dropped it.
