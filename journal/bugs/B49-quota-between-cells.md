# B49: Moves into another cell skipped the quota

**Found by** the independent tester of the guards and two others. One tenant took a whole cell.

## Cause

The importer never checked a quota.

## Fix

It checks the default quota for every offer, with the newest policy, and refuses a growth of a tenant that has got a
fleet-wide quota.

## Test

`test_default_quota_refuses_a_move_or_growth_into_a_cell` in `tests/faults/test_quota_between_cells.py` and
`RelocationTest.ABlockedDrainNamesTheQuota` fail on f9d3b18. The tester's script and its control pass.

## Cost

A drain or a lost allocation cannot use a cell in which its tenant is at the default quota. The drain's reason says so.
