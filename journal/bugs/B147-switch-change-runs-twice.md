# B147: A repeated switch change ran again in another cell

**Found by** an audit for the mistake of [B13](B13-late-cancel.md). A switch was removed and added to another cell. A
late copy of the removal removed it again.

## Cause

Each copy went to the cell that had the switch at that time.

## Fix

The front end asks every cell for the request, and sends the copy to the one that knows it. The lookup is part of a
status request, which a cell answers even while it waits after a cold start. Cancelling in the other cells would have
blocked the forced removal that ends such a wait.

## Test

`test_repeated_change_of_a_switch_does_not_run_again_in_its_new_cell` in `tests/faults/test_request_results.py` fails on
f9d3b18.

## Cost

One more status request to every cell for a switch change.
