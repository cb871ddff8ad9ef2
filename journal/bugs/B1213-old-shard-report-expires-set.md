# B1213: an old idle report of one shard deleted a set that was in use

**Found by** an independent tester of the control plane. The reports of shard 0's switch were held up while the set was idle, and then those of shard 1's, which a client began to use. When the first returned, the set was deleted, after 8.5 s of use.

**Cause.** An allocation expires only on a report that has just arrived. For the other shards of a set, the leader took the last report, however old.

**Fix.** No shard's last report may be older than 1.5 s, which is the interval of the reports and the delay that an expiry already allowed.

**Test.** `ExpiryTest.AnOldReportOfAnotherShardExpiresNothing`, and the tester's script.

**Cost.** A set does not expire while the reports of one of its switches are late.
