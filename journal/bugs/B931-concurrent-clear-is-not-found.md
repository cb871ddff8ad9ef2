# B931: a clear during another clear got NOT_FOUND

**Found by** an independent tester, in 14 of 40 rounds without a fault, before the fixes of B728 and B745 were released. Two clients cleared one cache at about the same time.

**Cause.** The fix of B728 answers a memory command's lookup with `UNAVAILABLE` during a clear. That of B745 took every answer without an allocation for `NOT_FOUND`, and stored it.

**Fix.** `AuthorizeChangeOfEpoch` stores a refusal only for a missing allocation or another epoch, and passes any other status on.

**Test.** `PendingClearTest.AnotherClearOrLoadWaitsForTheNewEpoch`. The tester's script then showed it in none of 40 rounds.
