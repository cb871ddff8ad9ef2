# B208: a cache read failed when its switch crashed during a miss

**Found by** the independent tester of the clients.

**Symptom.** `Cache.get` raised `StateLostError`, although the origin answered in time.

**Cause.** The origin's reply to the forward of the lost epoch completed the capsule, which the channel then reported as lost.

**Fix.** A capsule that is bypassing ignores replies of a lost epoch. One that may bypass, and whose epoch is found lost only
at delivery, starts its bypass then, within its original timeout.

**Test.** `test_read_outlasts_a_switch_crash_while_the_origin_reads_its_store` in `tests/faults/test_cache_origin.py` fails without
the fix. `BypassTest.FollowsAReplyWhoseEpochIsLostBeforeItsDelivery` covers the second case.

**Cost.** One branch for each completion.
