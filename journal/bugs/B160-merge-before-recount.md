# B160: Merged growths returned revisions that never existed

**Found by** the independent reviewer of the allocator fixes. The handle then ignored its loss notice. The fix of B50
caused it.

## Cause

Resizes were merged into one that was then sent back for a new count of the quota.

## Fix

A resize that needs a new count is not merged.

## Test

`test_concurrent_growths_that_need_a_new_count_return_versions_that_exist` in `tests/faults/test_quota_between_cells.py`
failed before the fix. The tester's script and its control pass.

## Cost

None.
