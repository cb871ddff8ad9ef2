# B291: the default quota of a cell refused a growth that would leave it

**Found by** the independent tester of the core. The other cell was empty.

**Cause.** The source cell checked and charged the new size, although the default quota applies to each cell separately.

**Fix.** Only the destination cell does. If the source switch fails during that move, the lost allocation can have the new size
in the source cell. Its record is then marked, and that cell gives it a switch only within the quota. Otherwise it is offered to the others.

**Test.** `test_growth_beyond_the_default_quota_of_its_cell_moves_to_another_cell` in `tests/faults/test_allocations_in_other_cells.py`
fails without the fix. `MoveTest.AGrowthThatIsLostOnItsWayToAnotherCellExceedsNoDefaultQuota` has the loss.

**Cost.** One field in the record, which a leader of release 0.2.0 ignores.
