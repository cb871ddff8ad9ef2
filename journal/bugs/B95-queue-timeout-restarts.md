# B95: A failover restarted the queue timeout

**Found by** the independent testers of request histories and of the allocator. A request with a timeout of 8 s was
granted after 12 s.

## Cause

The deadline was in memory only.

## Fix

The deadline is stored among the results when the request is first queued, and moves with the allocation. The time in
the request ID was not used, because an ID may be made long before its call.

## Test

Its test in `tests/faults/test_queue_order_and_timeout.py` was an expected failure before the fix. The tester's script
and its control pass.

## Cost

One write for each queued request. After a failover the deadline is off by the difference of the two leaders' wall
clocks.
