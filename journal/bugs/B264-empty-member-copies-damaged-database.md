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

That check finds changed records only, and release 0.2.0 has none. So the absence of a report of damage is not enough: the
source must report that it has *verified* its file. The expected database is the last checksum pass plus the writes of the log since,
and the file must equal it, with no record missing. The log does not say which transactions have failed. One counts as failed if
an earlier one had the same conditions and replaced their guard. A wrong guess gives a mismatch, and so a wait.
A member without a leader repeats the check every 2 s, because damage can arise while it runs.
`--trust-data-directory` on the waiting allocator accepts an unverified source.
[B325](B325-unverifiable-source-keeps-store-down.md) covers a source that lacks the data for a verification.

**Open.** Damage that arises between the last check and the copy is copied. A fix needs a check of the copy before its
member votes, but etcd receives the copy only as a voter when there is no quorum. A source of release 0.2.0 does not report its last snapshot,
so a member that lags it by under 4,000 entries does not wait, and can still get its database. Waiting at every lag would keep a
fleet of mixed releases down after each power loss. Damage that a source has no data to find is copied if no majority can compare it (B325). A key that only pending entries of the log write is not checked.

**Test.** In `tests/faults/test_store_divergence.py`: `test_empty_member_waits_for_the_intact_one_after_a_power_loss`, the two
after it, and `test_new_member_does_not_copy_a_damaged_database[recent_record]`.
In `test_stale_damage_flag.py`, `test_lagging_member_does_not_copy_a_database_that_lacks_a_record` covers the lagging member, the
missing record and the option. `test_damage_between_the_verification_and_the_copy_is_not_copied` is the expected failure.

**Cost.** After a power loss an empty member no longer stands in for a slow or disconnected one. Each check makes a status
call and reads its page from every member. While members differ, each reads its log once a second.
Each start of a member reads its database once and its log up to three times more, and so does a member without a leader
every 2 s, for at most a fifth of its time. A copy from a member that has just lost its quorum starts about 3 s later.
