# O23: one waiting cell made every allocator unready

**Found by** a review of the promises. `/readyz` answered 503 everywhere while most switches of one cell were silent.

**Cause.** Readiness failed for any cell with a wait reason, and a lost switch quorum had become one.

**Fix.** It ignores wait reasons, also that of a cold start. The alarm for a waiting cell stays.

**Test.** `tests/faults/test_readiness.py`.
