# B18: The operator's cancellation hit a tenant's request with the same custom ID

**Found by** the independent tester of the guards. The operator's own request was then granted.

## Cause

The cell preferred the tenant's key.

## Fix

That of [B17](B17-operator-cancel-misses.md). A cell reports whether it has withdrawn the request, also to a repeated
cancellation, so the repetition does not go on to the tenant.

## Test

`test_operator_cancels_its_own_request_and_not_a_tenant_request_with_the_same_id` in
`tests/faults/test_request_results.py` fails on f9d3b18. The tester's script and its control pass.

## Cost

While the operator's own result is stored, it cannot cancel a tenant's request with that ID.
