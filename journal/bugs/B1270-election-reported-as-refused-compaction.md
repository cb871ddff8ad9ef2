# B1270: an election was reported as a failure of the store

**Found** while repeating the pauses of [B1165](B1165-resumed-member-serves-no-read.md), twice in 284.

**Symptom.** For up to 10 s after a failover, `capsule status` said that calls to the store fail and that etcd refuses to compact its history. The store worked.

**Cause.** etcd drops a proposal while its leader changes, and answers with the code `UNKNOWN`. A compaction is not repeated, so its error stayed until the next one.

**Fix.** That answer counts as no answer, like `UNAVAILABLE`. Reads and transactions were already repeated after any error.

**Test.** `HedgingClientTest.ReportsARefusedCompactionButNotARepeatedOne`.
