# B232: the operator's cancel also cancelled a tenant's request

**Found by** the independent reviewer of earlier fixes. Both had queued a create with one ID, and the leader had failed.

## Cause

The new leader reported the operator's request as unknown, so the cancel went on to the tenant's.

## Fix

A cell reports a request as known if its queue deadline is stored. That does not decide the cancellation, because the
request may have followed its allocation to another cell.

## Test

`test_operator_cancels_only_its_own_queued_request_after_a_failover` in
`tests/faults/test_request_results.py` fails without the fix.

## Cost

None.
