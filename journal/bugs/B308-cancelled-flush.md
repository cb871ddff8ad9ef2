# B308: a cancelled `flush_all` stopped caching

**Found by** the independent tester of the clients.

**Symptom.** After `flush_all 3600` and `flush_all 2`, the front end cached nothing for an hour. The opposite order did the same.

**Cause.** The front end kept one interval that covered every delayed flush. memcached keeps only the time of the latest.

**Fix.** When the origin reports another flush time, its interval replaces the earlier one. The cache is discarded first, and
no fill can start in between, so no item outlives a flush that took effect just before it was replaced.

**Test.** Two cases of `test_flush_cancels_a_pending_one` in `tests/faults/test_memcached_takeover.py` fail without the fix. All compare
the front end with the origin throughout.

**Cost.** None. A flush that an immediate one has cancelled still stops hits for the 6 s around its time.
