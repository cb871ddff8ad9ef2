# B264: after a power loss an empty member copied a damaged database

**Found.** The independent reviewer of B126's fix. One member had a damaged tenant key, one was empty, and the intact one
started late. The first two outvoted it, and the tenant was gone.

**Cause.** A start without a quorum let an empty member vote although the others could form a quorum by themselves, so
nothing was compared. Nothing showed which side was right about a record newer than the last checksum pass.

**Fix.** An empty or far lagging member waits while the members with a database are a majority, and then compares them.
When pages differ, a record newer than the checksums must be a write of the own Raft log, which has CRCs. The log counts
only if it has every entry since the pass began. Each page is compared with all other members, because one that agrees may be a copy.

If the intact member cannot start or lags, nothing can be compared, and etcd answers no read before it has a quorum. So each
supervisor reads its stopped member's database file, checks the records against its checksums and its log, and reports the
result. Without a quorum, a member waits if its log ends before the last snapshot of a damaged one, or far behind its log.
Always waiting for a failing member was rejected: it would keep undamaged stores down. In a first version the waiting
member kept its priority over the failing one, which therefore never started after its repair.

**Limits.** The check finds changed records, not missing ones. It skips a key that the log writes after the file's last entry,
because the checksums can be newer than the file, and a record that neither the checksums nor the log cover. It does not see
damage that arises after it, and release 0.2.0 reports none.

**Test.** In `tests/faults/test_store_divergence.py`: `test_empty_member_waits_for_the_intact_one_after_a_power_loss`, the two
after it, and `test_new_member_does_not_copy_a_damaged_database[recent_record]`. The wait of a lagging member has no test.

**Cost.** After a power loss an empty member no longer stands in for a slow or disconnected one. Each check makes a status
call and reads its page from every member. While members differ, each reads its log once a second.
Each start of a member reads its database once and its log twice more.
