# B809: `SubmitRead` of a large value used up the transfers of the origin

**Found** by the tester of the services. About 90% of the `Get` calls that followed such reads failed.

**Cause.** The origin kept a copy for each miss for two timeouts, although the caller of `SubmitRead` cannot fetch it.

**Fix.** At its limit the origin drops the older half of the downloads of which no part has been requested. A reader whose
download is gone starts again, up to three times.

**Tests.** `test_submit_reads_of_large_value_leave_transfers_for_get`, and the concurrent reads in `test_cache_bindings.py`.
