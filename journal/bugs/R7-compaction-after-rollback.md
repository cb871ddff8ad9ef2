# R7: compaction stopped silently after the store had gone back

**Found** by a review, and shown by the tester of the ledger: no compaction in 45 s after a rollback from revision 1,809 to 64.

**Cause.** The client compacted up to the highest revision that it had ever seen, and etcd's answer for a future revision is the one for a compacted revision. etcd also accepts
a watch from a future revision and sends nothing, so followers stayed cold.

**Fix.** The client uses the revision of the last response. A watch that repeats one that has been silent for 500 ms fails if its member is still behind, and the follower
reads the ledger again. Without that delay, a member that lags by a moment at a failover would cause a full read.

**Tests.** `HedgingClientTest.CompactsAfterTheStoreHasGoneBack` and `StoreClientTest.ARepeatedWatchFromAFutureRevisionFails`.

**Cost.** None in normal operation. After a rollback, one compaction still names a future revision, and the next is 10 s later.
