# B85: A growth never tried its creating cell

**Found by** the independent testers of request histories and of the allocator. It was refused with half of the fleet
empty.

## Cause

The other cells were counted from the cell in the ID, not from the owner.

## Fix

The route of [B16](B16-retry-takes-another-path.md) starts at the cell that refused.

## Test

Its test in `tests/faults/test_refusals_with_free_memory.py` was an expected failure before the fix, and passes. The
tester's script and its control pass.

## Cost

None.
