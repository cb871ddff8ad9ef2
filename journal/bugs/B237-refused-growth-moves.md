# B237: a refused growth moved its allocation

**Found by** the independent tester who checks recorded histories. The growth was far beyond the quota.

## Cause

An allocation outside its tenant's home cell moved home before any check of the quota.

## Fix

The cell first checks the quota against the tenant's words in all cells, which it [asks the front end for](B282-refused-growth-with-initial-quota.md).
An allocation that counted twice would turn a needless move into a wrong refusal, so [a moving one counts once](B217-quota-during-import.md).
The offer names the size after the growth. The home cell refuses it if that fits on no switch, and otherwise chooses such a switch.

## Remaining

The home cell still decides after the move. A growth has therefore moved if a concurrent request takes its quota or memory, or if
it times out in the home cell's queue. Two designs were rejected without being built:

- One move that also grows. A home cell led by release 0.2.0 checks no quota for an offer, and would grant it beyond the quota.
- Keeping a queued growth outside until it fits. Every new request in the home cell would overtake it.

## Test

`test_growth_beyond_the_quota_does_not_move_its_allocation` in `tests/faults/test_requests_during_moves.py` fails without
the fix. So do the next test there, and `test_growth_without_memory_in_the_home_cell_does_not_move_its_allocation` in
`tests/faults/test_allocations_in_other_cells.py`.

The concurrent request has the expected failure `test_growth_that_loses_its_quota_on_the_way_home_does_not_move_its_allocation`
in `tests/faults/test_request_known_issues.py`.

## Cost

One or two more reads of every cell for each growth outside the home cell.
