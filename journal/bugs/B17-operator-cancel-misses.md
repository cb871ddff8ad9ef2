# B17: The operator's cancellation missed a tenant's request after a failover

**Found by** the independent tester of the allocator. The cancellation returned OK, and the retry was granted.

## Cause

A cell cancelled the tenant's ID only if it already knew the request, and a new leader knows no queued request.

## Fix

The front end first cancels the operator's own ID. If no cell knows that request, it cancels the tenant's ID as the
tenant would, with the tenant's time for a custom ID.

## Test

`test_operator_cancels_a_tenant_request_that_no_leader_knows` in `tests/faults/test_request_results.py` fails on
f9d3b18. The tester's script and its control pass.

## Cost

A second round of calls. A custom ID that neither has used is cancelled for both. During a rolling upgrade, an old front
end with a new leader cancels only the operator's own request.
