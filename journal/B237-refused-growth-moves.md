# B237: a refused growth moved its allocation

**Found by** the independent tester who checks recorded histories. The growth was far beyond the quota.

## Cause

An allocation outside its tenant's home cell moved home before any check of the quota.

## Fix

The cell first checks the quota against the tenant's words in all cells, which the front end counts.
An allocation that counted twice would turn a needless move into a wrong refusal. So [a moving one counts once](B217-quota-during-import.md), and
the front end takes each cell's lower answer of two counts. The home cell still decides after the move, so a growth that
loses its quota to a concurrent request, or finds no memory there, has moved.

## Test

`test_growth_beyond_the_quota_does_not_move_its_allocation` in `tests/faults/test_requests_during_moves.py` fails without
the fix. So does the next test there.

A home cell without memory has the expected failure `test_growth_without_memory_in_the_home_cell_does_not_move_its_allocation`
in `tests/faults/test_request_known_issues.py`.

## Cost

Two more reads of every cell for each resize of a tenant that has a quota and memory outside its home cell.
