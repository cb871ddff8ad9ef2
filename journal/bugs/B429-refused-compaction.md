# B429: a refused etcd compaction was ignored

**Found by** reading. An external etcd that denies the call grows until its quota, with no earlier sign.

**Fix.** A refusal is logged, and is the allocator's store problem in `capsule status` until a compaction succeeds. An outdated revision is no refusal, and
neither is a missing answer, which would raise an alarm after each election.

**Test.** `HedgingClientTest.ReportsARefusedCompactionButNotARepeatedOne`.
