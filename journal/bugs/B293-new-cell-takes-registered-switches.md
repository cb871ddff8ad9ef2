# B293: a new cell registered switches of another cell

**Found by** the independent tester of the operator's tools.

**Symptom.** The fleet file gave a registered rack a new cell, and the allocators restarted. Both cells listed its switches,
and the fleet halted.

**Cause.** A cell's first leader registers its switches of the fleet file, and knows no other cell.

**Fix.** At its start an allocator compares the switches of each cell that has not done so yet with those in the store. It exits
if an ID or an address is taken. That precedes the raise of the stored cell count, so the earlier fleet file still works.

**Rejected.** Skipping those switches: it would leave an empty cell that cannot be removed.

**Test.** `test_new_cell_takes_no_switch_of_another_cell` failed without the fix.

**A concurrent addition (U4).** The check missed a `switch add` to an existing cell between it and the new cell's first leader. It now also reads the claims of
additions, and runs again after the cell count has risen. An addition reads that count after its claim, so one of the two sees the other.
`test_new_cell_takes_no_switch_that_another_cell_is_adding` stores such a claim, and failed without the fix. No test hits the interval between the two checks.

**Cost.** Two reads for each cell at an allocator's start, and one for each addition.
