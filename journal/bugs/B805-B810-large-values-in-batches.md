# B805, B810: large values failed in slow batches and at low rate limits

**Found** by the tester of the services. A batch of 4,000 values of 2 KB failed on a slow store, and one of 300 values of 1 MiB
on the limit of the origin. At 5,000 capsules/s, C++ could never read 1 MiB.

**Cause.** A Python batch ran one step of 4,096 operations before any next step, so transfers expired. C++, C and Go ended an
operation at its first step that was throttled entirely.

**Fix.** All bindings use the [job driver](../job-driver.md). A Python batch also refers to its values instead of copying them.

**Tests.** `test_put_many_of_large_values_outlasts_timeout`, `test_get_reads_value_with_more_parts_than_burst`,
`test_cache_bindings.py` and `JobDriverTest`.
