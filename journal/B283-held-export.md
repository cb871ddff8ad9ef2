# B283: an allocation that leaves a cell without a quorum has no owner

**Found by** the independent tester who checked request histories, in two of two runs. The control passed.

**Symptom.** Most of a cell lost power as an allocation left it. The new switch served it, but its get and every list timed
out. That switch was killed, and no `lost` came in 15 s.

**Cause,** by reading. `Leader::HoldExports` holds the commit until the cell has a quorum. The record is exported in one
cell and importing in the other, so neither declares the loss. The test covers only the list.

**Open.** No fix has been tried.

**Test.** `test_allocation_that_leaves_a_cell_as_it_loses_its_quorum_is_listed` in `tests/faults/test_waiting_changes.py` is
the expected failure.
