# B217: a quota counted a moving allocation twice

**Found by** the independent tester who checks recorded histories. A create far within the quota was refused during a drain.

## Cause

The home cell counted the allocation that it was importing, and the source cell counted it too.

## Fix

The home cell cannot tell whether the other cells' count includes an import. If the refusal depends on that, it stores none, and the
front end repeats the request. The end of the import causes a new count.

For a move between two other cells, each cell names the allocations in its count that are changing cells, and the front end
counts each once. Its part includes the block padding that counts because of it; the requested words alone left that in both cells.
A move that starts between the answers of the two cells causes [another count](B290-move-between-two-counts.md).

## Test

`test_quota_counts_an_allocation_between_two_cells_once` in
`tests/faults/test_requests_during_moves.py` fails without the fix, as does
`test_quota_counts_an_allocation_between_two_other_cells_once`.

`test_quota_counts_the_padding_of_an_allocation_between_two_other_cells_once` fails without the padding.

## Cost

Such a request waits for the move.
