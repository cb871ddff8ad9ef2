# B395: an allocation expired while its requests waited for the cell's quorum

**Found by** the independent tester who checked request histories.

**Symptom.** Three of five switches paused for 14 s. The TTL deleted an allocation on a healthy switch, and its queued growth or its
waiting loads got `NOT_FOUND`. The loads waited because of [B397](B397-load-waits-for-quorum.md).

**Cause.** Without a quorum the leader sends a change back to its replica, which repeats it. Expiry knew only the changes that wait in the leader.

**Fix.** The idle time of every allocation with a switch restarts while the cell lacks its quorum. The changes of a lost allocation are not held back,
so it expires as before.

**Rejected.** Counting each arrival as activity: the leader has not checked the caller's ownership by then.

**Test.** `ExpiryTest.NothingExpiresWhileAGrowthWaitsForTheQuorumOfItsCell` fails without the fix. Both cases of the tester's script pass.

**Cost.** An idle allocation stays for up to one more TTL after the quorum has returned.
