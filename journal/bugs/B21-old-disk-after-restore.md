# B21: a disk from before a restore overwrote the restored store

**Found.** The independent tester of the operator's tools. One allocator of three came back with its earlier disk, and
acknowledged allocations vanished from all three.

**Cause.** etcd derives cluster and member IDs from the addresses and a token, and the token was always the default. So
the old disk passed for a member, and its higher Raft term won. The start without a quorum compared the positions of two
stores in the same way.

**Fix.** A new store gets a random token. That does nothing for existing stores, nor for a fork of one store after
`--trust-data-directory`. So each report now has checkpoints of the committed log: the first request of each term, and
entries at exponentially growing distances. Two logs are of one history if they have a common checkpoint and no
contradiction. With a quorum, a log that is not shown to belong is set aside and copied. Without one, only a majority
overrules another history, and never a newer log that may be its own. Otherwise the start waits and says why.

That first fix took a common token as proof of one history, so the disk of an abandoned fork still won once the logs no
longer overlapped. Now a token vouches only for a member that has committed nothing. Other logs without a common entry are
compared by their lineage: after each start a member appends a random ID to a key, and every member copies that key to a
file. The file is marked before etcd starts, so a member that crashed before its append counts as a possible fork. A disk
of an earlier release has no lineage, and the start then waits. A term that one log has and the other skips is a
contradiction too, which was found by reading.

Considered and not built: naming a branch by the log position at which it began, because two starts from one snapshot
begin at the same position; and the ledger's renewal count, which tells nothing about a fork without a recovery.

Not covered: allocators that still run 0.2.0 start by position alone.

**Test.** `test_disk_from_before_a_restore_changes_nothing` in `tests/faults/test_store_members.py`, with and without a
quorum and a token. All four fail on f9d3b18. `tests/store/log_history_test.cc` has the rules. Stores that f9d3b18
itself had created and restored also kept every allocation when the old disk returned, after a rolling upgrade and
during an upgrade of all at once. The tester's script and its control exit with 0.
`test_disk_of_a_fork_older_than_its_log_changes_nothing` in `tests/faults/test_store_divergence.py` has the old fork, and
`test_member_behind_the_retained_log_restores_the_quorum` a lagging member of the same history.

**Cost.** A start waits for the operator if one disk is lost, the logs of the other two no longer overlap, and the older
one is from an earlier release, is 128 starts behind or never served after its last start. One write for each start.
`--trust-data-directory` waits 2 s for a late allocator. New fields in `MemberReport`.
