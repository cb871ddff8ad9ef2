# B294: the store stays down while two allocators are cut apart and the third restarts (open)

**Found by** a reviewer of the store, by reading. The test reproduced it.

**Symptom.** Allocators 1 and 2 cannot reach each other. Allocator 3 starts and reaches both, but holds back its member until
the partition ends.

**Cause.** The former etcd leader, 1, has the longer log, so 2 and 3 could elect a leader without those entries. If the disk of 3
has gone back in time, 1 and 3 may have acknowledged them. A member cannot tell that about its own disk.

**Failed attempt.** The first guess was the wait for a comparison of the databases ([B264](B264-empty-member-copies-damaged-database.md)).
That wait can be skipped once both sources have verified their records, but it decides only if both logs end at the same
entry. In the reproduction the rule above decided, so the change was dropped.

**Not tried.** Member 2 could stop, so that 1 and 3 form the quorum. That needs another order of starts than the longest log first.

**Test.** `test_lagging_member_restores_the_quorum_of_two_that_are_cut_apart` is an expected failure.
