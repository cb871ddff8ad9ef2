# R3: in asyncio, one congested allocation delayed all others

**Found** by the review. Beside an overloaded endpoint, calls to an idle switch took 999 ms instead of 0.3 ms.

**Cause.** All calls of a loop shared one queue, which stopped at the first refused capsule and paused for any throttled one.

**Fix.** The [job driver](../job-driver.md) has a queue for each allocation.

**Tests.** `test_calls_to_slow_endpoint_do_not_delay_other_switch` and `JobDriverTest.RefusedAndThrottledAllocationsDelayNoOther`.
