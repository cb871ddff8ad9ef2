# B804: a batch of writes failed once it outlasted the burst

**Found** by the tester of the services. `put_many` failed after about 19,000 items at the default rate limit.

**Cause.** The registration of a write at the origin draws from the bucket that the client kept empty, and the origin aborted the
write when it was throttled.

**Fix.** The channel of the origin parks and repeats a throttled registration, and the ownership checks that writes wait for
(`Request::retry_on_throttle`). The [job driver](../job-driver.md) resends in rounds, between which tokens accumulate.

**Also.** The repeat of a slow read, when throttled, ended the batch at once as a timeout. The driver now sends it again
(`test_batch_of_slow_reads_outlasts_burst`).

**Tests.** `test_put_many_outlasts_burst`, `test_cache_bindings.py` and `RefusalTest.ThrottledCapsuleIsSentAgainOnRequest`.
