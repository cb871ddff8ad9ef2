# B14: A growth between cells returned `CANCELLED` and took effect

**Found by** the independent tester who checked request histories. The cancellation arrived while the contents were
being copied.

## Cause

The destination cell held the cancellation's entry under the growth's key, so it did not store the real result, and sent
`CANCELLED` back as the result of the move.

## Fix

That of [B13](B13-late-cancel.md): a result replaces a tombstone. A cancellation also waits while an attempt is in
progress that another may follow, and takes the attempts in the order in which they run. So it says "too late" only when
that is final.

## Test

`test_cancellation_during_a_growth_between_cells_agrees_with_its_result` in `tests/faults/test_request_results.py` fails
on f9d3b18. The tester's script and its control pass.

## Cost

Such a cancellation is answered only when the attempt has ended.
