# B264: after a power loss an empty member copied a damaged database

**Found.** The independent reviewer of B126's fix. One member had a damaged tenant key, one was empty, and the intact one
started late. The first two outvoted it, and the tenant was gone.

**Cause.** A start without a quorum let an empty member vote although the others could form a quorum by themselves, so
nothing was compared. Nothing showed which side was right about a record newer than the last checksum pass.

**Fix.** An empty or far lagging member waits while the members with a database are a majority, and then compares them.
When pages differ, a record newer than the checksums must be a write of the own Raft log, which has CRCs. The log counts
only if it has every entry since the pass began. Each page is compared with all other members, because one that agrees may be a copy.

**Open.** If the intact member's etcd cannot start either, or is far behind, the empty member copies without a comparison,
and the two can serve the damaged record. etcd answers no read before it has a quorum. Waiting for a failing member was
rejected without a trial: it would keep undamaged stores down. By reading, a leader that has just restarted also sends its
database to a member that lags only past its last snapshot.

**Test.** In `tests/faults/test_store_divergence.py`: `test_empty_member_waits_for_the_intact_one_after_a_power_loss`,
whose case `failing` is the expected failure, and `test_new_member_does_not_copy_a_damaged_database[recent_record]`.

**Cost.** After a power loss an empty member no longer stands in for a slow or disconnected one. Each check makes a status
call and reads its page from every member. While members differ, each reads its log once a second.
