# R6: a cache server never released a deleted cache

**Found** by a review, and shown by a tester. From C and Go each such cache kept 32 threads.

**Cause.** Only a second `Serve` of the same allocation retired a cache.

**Fix.** The server's maintenance closes the caches whose allocation is deleted, and releases their stores as it does replaced ones. Their counters are then zero.

**Test.** `test_server_releases_store_of_deleted_cache`. The tester's 50 caches leave five threads.
