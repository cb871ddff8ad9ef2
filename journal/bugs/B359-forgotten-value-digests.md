# B359: forgotten digests failed reads while the switch was silent

**Found by** the independent tester of the data plane and clients.

**Symptom.** An origin that kept digests had filled over 200,000 keys. During a pause of the switch, 80% of the reads of unchanged keys failed.

**Cause.** At that count the origin moved all digests into a Bloom filter. The switch could hold any value for such a key, so its next read
needed an invalidation.

**Fix.** The origin invalidates a key when it evicts the digest, and drops the digest once the switch has acknowledged that. A key without a
digest is therefore not in the switch. While there is no room, new keys are not filled.

**Rejected.** A higher limit only delays the failure, because the origin does not learn which rows the switch has replaced.

**Test.** `test_reads_bypass_the_switch_after_more_fills_than_the_origin_keeps_digests_of` in `tests/faults/test_cache_fencing.py` fails
without the fix. `ValueDigestsTest.OnlyAnAcknowledgedInvalidationEvictsADigest` replaces the test of the Bloom filter.

**Cost.** At most 200,000 keys that need digests are cached, and beyond that each fill takes one more capsule.
