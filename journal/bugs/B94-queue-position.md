# B94: A queued growth lost its position

**Found by** the independent testers of request histories and of the allocator. Its allocation had been busy for a
moment.

## Cause

Waiting for an allocation took the request out of the queue.

## Fix

It stays in the queue while it waits, and its deadline applies meanwhile.

## Test

Its test in `tests/faults/test_queue_order_and_timeout.py` was an expected failure before the fix. The tester's script
and its control pass.

## Cost

The tenant's later queued requests wait behind it.
