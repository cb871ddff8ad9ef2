# B93: A tenant with a new quota could not move home

**Found by** the independent tester of the allocator. Its allocation also blocked a drain.

## Cause

A quota confined an allocation to whichever cell it was in.

## Fix

A move names the home cell, and may go there. For drains see [K18](K18-blocked-drains.md); they try the creating cell
first.

## Test

Its test in `tests/faults/test_refusals_with_free_memory.py` was an expected failure before the fix, and passes. The
tester's script and its control pass.

## Cost

None.
