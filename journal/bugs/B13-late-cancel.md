# B13: A late cancellation replaced a result

**Found by** the independent testers of request histories and of the allocator. An allocation had moved to another cell.
After a cancellation that came too late, the retry of a shrink or delete that had run got `CANCELLED`.

## Cause

A cancellation goes to every cell, and each cell that did not know the ID stored `CANCELLED` as its result. A retry
starts at the creating cell, which answered from that entry instead of forwarding. The entry also kept the real result
out when the allocation moved back.

## Fix

Only the cell that owns an allocation decides its requests. The entry of a cancellation is a tombstone: a cell that does
not own the allocation ignores it, an imported result replaces it, and the owner turns it into a real result, which then
moves with the allocation. The entries that 0.2.0 stored have the same form, so they are tombstones too.

Deciding every request in one cell of the caller was considered and not built: every change of a moved allocation would
need two cells.

## Test

`test_late_cancellation_does_not_replace_a_result` in `tests/faults/test_request_results.py` fails on f9d3b18. The
simulator now repeats and cancels changes from seed 100,000 on, and seed 100,001 fails when tombstones count as results
again. Its first runs reported leaked blocks, which was its own mistake: it cancelled the closing deletions. The
tester's script and its control pass. The simulator also notices when waiting changes stay in the former cell (seed
100,167), when the stored route is ignored (100,001), and when a cancellation does not wait for an attempt (100,042).
With the fixes, 2,200 such seeds and 800 without retries passed.

## Cost

One more stored result for a cancelled request that arrives later.
