# B394: an origin with digests refuses a bypass read of a changed key

**Found by** the independent tester of the data plane and clients.

**Symptom.** An origin whose store cannot fence was started after a switch crash. A cached key was changed in the store and invalidated.
While the switch was silent, reads of that key failed. So did those of a key that had expired.

**Cause.** Such an origin returns no other value than the one it has filled until the switch acknowledges an invalidation. The change
may be a killed origin's write, and a silent switch may still serve the old value to other clients.

**Fix.** A digest has the time by which its row has expired, with a margin of 12% for the clock rates, and does not count after it.

**Still open.** A client's invalidation goes only to the switch, so the origin cannot tell it from that write. Nor can it within the margin.

**Rejected.** Forwarding invalidations to the origin: they would fail while it is down, and one of 0.2.0 would not answer them. Answering
anyway: a later read could return the older value.

**Test.** `test_origin_with_digests_answers_a_bypass_for_a_value_that_left_the_switch` in `tests/faults/test_cache_availability.py`
fails without the fix. Its case `invalidation` is the expected failure.

**Cost.** 8 bytes for each digest.

**Second fix, in part.** Digests outlived their epoch, so such reads also failed after the loss notice, until a new epoch served and the origin had restored its table.
No epoch answers after its notice, so the digests of a lost epoch no longer count. `CacheSimulationTest.InvalidatedKeyWithADigestIsReadOnceItsEpochIsLost` covers that.

**Attempt, undone.** The origin held such a read until the switch answered or was lost, within the client's timeout. The expected failure then passed, with its timeout of 5 s.
But a loss notice takes longer than the default timeout, and a blocking client that got an error at once now waited for the whole timeout of each such key:
`test_no_read_returns_an_older_value_after_digests_were_evicted` did not end within 300 s.

**Not tried.** A client could tell the origin the switch's time of its invalidation, and the origin drop a digest whose lease is older. `SubmitInvalidation` has no step after its one capsule.
