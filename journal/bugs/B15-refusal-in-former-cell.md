# B15: A refused resize ran when it was repeated

**Found by** the independent testers of request histories and of the allocator. The resize was queued while its
allocation moved to another cell. It expired, and its retry ran and dropped a write.

## Cause

The queue of the former cell kept the request and stored its refusal after the results had been exported.

## Fix

When an allocation leaves a cell or is deleted, the scheduler attempts all of its waiting and queued changes at once,
which forwards or ends them.

## Test

`test_growth_that_expires_after_its_allocation_left_the_cell_stays_refused` in `tests/faults/test_request_results.py`
fails on f9d3b18. The tester's script and its control pass.

## Cost

The request joins the end of the new cell's queue, with its old deadline.
