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
