# B283: an allocation that leaves a cell without a quorum has no owner

**Found by** the independent tester who checked request histories, in two of two runs. The control passed.

**Symptom.** Most of a cell lost power as an allocation left it. The new switch served it, but its get and every list timed
out. That switch was killed, and no `lost` came in 15 s.

**Cause,** by reading. `Leader::HoldExports` holds the commit until the cell has a quorum. The record is exported in one
cell and importing in the other, so neither declares the loss.

**Partial fix.** A cell without a quorum answers a get, and so a list, with the record as it was exported: `MOVING`, on the new switch. The
replica returns that once the other cell confirms that it has changed nothing since.

**Open.** The loss notice, changes and memory commands still wait for the cell. Sending the commit without a quorum was rejected on reading: after a rollback
that the source cell does not notice, both cells would own the allocation. Withholding the source's order to send until a quorum knows of the
move should allow it, and was not tried.

**Test.** In `tests/faults/test_waiting_changes.py`, `test_allocation_that_leaves_a_cell_as_it_loses_its_quorum_is_listed` failed without the fix.
`..._gets_a_loss_notice` is the expected failure.

**Cost.** None.
