# B21: a disk from before a restore overwrote the restored store

**Found.** The independent tester of the operator's tools. One allocator of three came back with its earlier disk, and
acknowledged allocations vanished from all three.

**Cause.** etcd derives cluster and member IDs from the addresses and a token, and the token was always the default. So
the old disk passed for a member, and its higher Raft term won. The start without a quorum compared the positions of two
stores in the same way.

**Fix.** A new store gets a random token. That does nothing for existing stores, nor for a fork of one store after
`--trust-data-directory`. So each report now has checkpoints of the committed log: the first request of each term, and
entries at exponentially growing distances. Two logs are of one history if they have a common checkpoint or token and no
contradiction. With a quorum, a log that is not shown to belong is set aside and copied. Without one, only a majority
overrules another history, and never a newer log that may be its own. Otherwise the start waits and says why.

Considered and not built: an identity key in etcd with a copy in a file. No disk has that file at the first start after
an upgrade, which leaves that start unprotected.

Not covered: a fork of one store, which takes a rollback of a majority, whose start has left the retained log. A start
without a quorum also compares the logs of allocators that still run 0.2.0 by position alone.

**Test.** `test_disk_from_before_a_restore_changes_nothing` in `tests/faults/test_store_members.py`, with and without a
quorum and a token. All four fail on f9d3b18. `tests/store/log_history_test.cc` has the rules. Stores that f9d3b18
itself had created and restored also kept every allocation when the old disk returned, after a rolling upgrade and
during an upgrade of all at once. The tester's script and its control exit with 0.
`test_disk_of_a_fork_older_than_its_log_changes_nothing` in `tests/faults/test_store_divergence.py` is an expected
failure for the old fork: its disk wins a cold start, and the cell halts.

**Cost.** A
store of an earlier release waits for the operator if one disk is lost and the logs of the other two no longer overlap.
`--trust-data-directory` waits 2 s for a late allocator. New fields in `MemberReport`.
