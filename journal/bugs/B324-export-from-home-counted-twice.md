# B324: an allocation that left its home cell counted twice

**Found by** the independent tester of the core. It is another trigger of [B217](B217-quota-during-import.md).

**Cause.** During the copy the home cell counted the allocation, and the count of the other cells had its import.

**Fix.** The home cell names the allocations that it exports, and the front end leaves them out of the other cells' count. The commit of
the move raises the export sequence, so the home cell then asks for a new count.

**After a failed move (U5)** the destination cell counts the import until it has heard of the failure, which refused a create within the quota.
A count with an import that no other cell lists is now an upper bound, on which no refusal is based. An exact count waits for that import to end.
`test_quota_counts_a_failed_move_once` in `tests/faults/cells/test_quota_between_cells.py` fails without that.

**Test.** `test_quota_counts_an_allocation_that_leaves_the_home_cell_once` in `tests/faults/test_requests_during_moves.py` fails without the fix.

**Cost.** One field in a cell's answer.
