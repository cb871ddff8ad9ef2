# B162: An allocation with a quota could not grow after a relocation

**Found by** the independent reviewer of the allocator fixes. The refusal gave a false usage. The fix of K18 caused it.

## Cause

Nothing moved it home, and outside the home cell the whole quota counts as used.

## Fix

Such a growth first moves the allocation home, or says that it cannot. An import now also outdates the count of the
other cells, so the allocation counts once.

## Test

`test_growth_outside_the_home_cell_moves_home_and_counts_once` in `tests/faults/test_quota_between_cells.py` failed
before the fix. The tester's script and its control pass.

## Cost

The allocation may have moved home although the growth is then refused.

[B237](B237-refused-growth-moves.md) has therefore replaced the move by a refusal that names the home cell.
