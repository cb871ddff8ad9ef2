# B78: A lowered rate blocked a tenant for 30 s

**Found** by the independent testers of the switch and of the guards. Every capsule was throttled after the rate fell to
1,000/s.

**Cause.** The bucket kept the deficit of the old rate, and repaid it at the new one.

**Fix.** A refill first caps the deficit at the current capacity. All limiters of the pipeline share that code.

**Test.** `IngressTest.LoweredRateLeavesNoDebtFromTheEarlierRate`. It failed without the fix. The script
`lowered_rate_limit_blocks_tenant` exits with 0, and so does its control. On busy cores it can end with a `RefusedError` before its check,
because it ignores the documented backpressure of `submit`: in 4 of 6 runs, and in 2 of 6 on 0.2.0.

**Cost.** None.
