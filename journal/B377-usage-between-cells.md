# B377: usage omits an allocation that is between two cells (open)

**Found by** the independent tester of the operator's tools. It is the cost of the fix of [B284](B284-move-billed-twice.md).

**Symptom.** An allocation that moved between cells continually was billed 9.0 s of 10.1 s, and `tenant show` reported 0 words in
10 to 16% of the reads. The gap lasts longer while the two cells' leaders cannot reach each other.

**Cause.** The source cell stops billing when it commits the move, and the destination cell starts when it learns of that. The
cells are also not read at one instant.

**Considered, not built.** Billing in the source until the destination confirms: both cells then bill for a while, and a total must
never be too high. Billing in the destination from the source's timestamp: clock skew overbills too. The source could send the time
that has passed since its commit, which would leave only the message's delay unbilled. An exact word count also needs the cells'
answers merged by allocation ID, with a lookup of those that neither cell reports. There was no time to build and review both.

**Test.** `test_usage_includes_an_allocation_between_cells` in `tests/faults/test_moves_between_cells.py`, expected to fail.
