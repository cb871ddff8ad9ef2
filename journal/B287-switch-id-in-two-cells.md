# B287: concurrent additions register one switch ID in two cells (open)

**Found by** the independent tester who checked request histories, in one of two runs. Three further runs all showed it.

**Symptom.** Two calls added switch 9 at once, to different cells and with different addresses. Both succeeded.

**Cause.** Not traced. Each call probably checks the other cells before either has stored its record. No fix has been tried.

**Test.** `tests/faults/test_concurrent_switch_additions.py` is the expected failure.
