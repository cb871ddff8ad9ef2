# B293: a new cell registered switches of another cell

**Found by** the independent tester of the operator's tools.

**Symptom.** The fleet file gave a registered rack a new cell, and the allocators restarted. Both cells listed its switches,
and the fleet halted.

**Cause.** A cell's first leader registers its switches of the fleet file, and knows no other cell.

**Fix.** At its start an allocator compares the switches of each cell that has not done so yet with those in the store. It exits
if an ID or an address is taken. That precedes the raise of the stored cell count, so the earlier fleet file still works.

**Rejected.** Skipping those switches: it would leave an empty cell that cannot be removed.

**Test.** `test_new_cell_takes_no_switch_of_another_cell` failed without the fix.

**Cost and limits.** One read for each cell at an allocator's start. The check does not see a `switch add` to an existing cell that
runs between it and the new cell's first leader.
