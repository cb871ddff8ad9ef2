# B284: a move between cells counts word-hours twice

**Found by** the independent tester who checked request histories, in two of two runs. The control passed.

**Symptom.** After a move that was aborted after 5 s, a tenant was billed 183 word-hours instead of 92.

**Cause,** by reading. `UsageMeter::AccrueMemory` bills the words that count toward the quota, which include imports and the
target of a growth.

**Fix.** The meter uses `billed_word_count`: the current tables of the allocations that the cell owns. **Cost:** neither cell billed
the time between the export and the end of the import, which became B377.

**Test.** `test_failed_move_between_cells_bills_the_allocation_once` in `tests/faults/test_waiting_changes.py` is the
regression test.
