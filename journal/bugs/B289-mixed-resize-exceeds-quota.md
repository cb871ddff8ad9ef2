# B289: a mixed resize and a create together exceeded a quota

**Found by** the independent tester of the core, in one of two runs.

**Symptom.** A tenant held 1,040,000 words on a quota of 750,000, until the resize had ended.

**Cause.** A resize that shrinks one table and grows another moves with each table at its larger size, and shrinks afterwards.
That size was checked against the quota, but during the move only the larger of the two totals was charged. A create took the difference.

**Fix.** Each table is charged at its larger size. A request that fits only after the shrink is repeated until then, instead of being refused.

**Test.** `test_create_waits_for_the_quota_that_a_mixed_resize_holds_while_it_moves` in `tests/faults/test_quota_between_cells.py`
fails without the fix. Lists in that scenario showed 1,020,000 words before it.

**Cost.** Such a request waits for the move, and a queued one loses its position.
