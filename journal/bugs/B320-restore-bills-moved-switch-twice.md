# B320: two cells billed the same capsules after a restore

**Found by** the independent tester of the operator's tools: 2,000 capsules were billed for 1,500.

**Cause.** A switch keeps its totals by cell, and normally changes cells empty. A restore returned one to its former cell with
allocations still installed. Their final counts went to that cell, and the cell that it had left kept them too.

**Fix.** At a change of cell, the reported totals of the former cell become final, and the new cell's totals omit the
allocations that are still installed.

**Test.** `test_capsules_are_billed_once_if_a_restore_returns_a_switch_to_its_former_cell` in
`tests/faults/test_usage_after_restore.py` fails without the fix.

**Cost.** The capsules of those allocations after the last report to the former cell are not billed.

The same tester measured 9 to 10.5 s for each drain of a 0.2.0 switch, where the documents said 2 s. They now give the measured
time. Why the leader waits for a full report in each drain is not known.
