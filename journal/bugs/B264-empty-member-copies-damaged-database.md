# B264: after a power loss an empty member copied a damaged database

**Found.** The independent reviewer of B126's fix. One member had a damaged tenant key, one was empty, and the intact one
started late. The first two outvoted it, and the tenant was gone.

**Cause.** A start without a quorum let an empty member vote although the others could form a quorum by themselves, so
nothing was compared. Nothing showed which side was right about a record newer than the last checksum pass.

**First fix (up to 4acd51a).** An empty or far lagging member waits while the members with a database are a majority, and then compares them.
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

**What that left open.** Damage that arises between the last check and the copy is copied. A fix needs a check of the copy before its
member votes, but etcd receives the copy only as a voter when there is no quorum. A source of release 0.2.0 does not report its last snapshot,
so a member that lags it by under 4,000 entries does not wait, and can still get its database. Waiting at every lag would keep a
fleet of mixed releases down after each power loss. Damage that a source has no data to find is copied if no majority can compare it (B325). A key that only pending entries of the log write is not checked.

## The verification of a single source is gone

Each refinement above left a narrower case, and caused B288 and B325. A source has no exact evidence about itself: its log has gaps,
and does not say which transactions have failed. 4acd51a is the last commit with the reader of bbolt files and its three report flags.

**Options.**

| Option | Result |
|---|---|
| Verify the copy against the source's checksums and log | Not built: it has the same gaps |
| Start the source from an older snapshot, so that a lagging member needs only the log | Not built: it depends on which log segments etcd has purged |
| Wait for a majority or the operator | Chosen |

Waiting is acceptable only if no fault scenario needs that copy. A member needs one only after a snapshot, which takes 5,000 entries.
At their default load, the history scenarios with two stale disks end with 1,250 (`wiped_disk`), 1,350 (`old_disk`), 1,552 (`tenants_wiped_disk`), 1,975
(`tenants_old_disk`) and 1,153 (`restart_wiped_disk`) entries, so they replay the log, which has CRCs. With a much higher load factor
they can wait for the operator. The benchmark wipes one disk while the other two have a quorum.

**Fix.** Without a quorum, a member that needs a copy waits for `--trust-data-directory`. With one, it joins as a learner, and the copy
itself is compared with a majority before the promotion. Comparing only the sources missed damage that followed the comparison. Reads are confirmed by a
transaction, because a learner answers a plain read. The option is part of the report: if each trusting member took the other for a
waiting one, both would start and form a majority without the newest log.

**A case that the first fix missed.** A member that is paused or cut off gets a database without any start, as a voter.

| Option | Result |
|---|---|
| Poll the database's inode, then compare (ec8acc21) | The copy confirms reads for 50 ms and the comparison. A kill in that time hid the copy (B432), and a defragmentation looked like one (B433) |
| Also save the inode (58775f7e) | Ends those two, but not the interval. A copy during a space alarm passes for a defragmentation |
| Readers ask a member's allocator whether its answer counts | Not built: a second protocol for each read, which `--backup` cannot speak. The copy would still lead and decide transactions |
| A proxy on the peer port that refuses `/raft/snapshot` | Not built: TLS twice on every commit's path |
| A plain seccomp filter that fails `O_EXCL` | Not built: a defragmentation creates its file with the same arguments |
| Seccomp notification of `rename` | Chosen |

etcd writes a received database to `snap/tmp*`, and renames it before Raft sees the message. The allocator fails every `rename` while such a file
exists, unless the member is an unverified learner or has the operator's trust. If the allocator is paused the call waits, and if it is dead the call
fails. So only a start gives a member a copy, and the detection of copies is deleted, with B432 and B433. etcd otherwise renames once for each 64 MB of log.
A kernel that refuses the filter gets a warning and no protection: refusing to start there would cost more than this double fault.

**Test.** `tests/faults/store/test_database_copies.py`, `test_store_divergence.py` and `StartPolicyTest`.

**Cost.** A double fault after a snapshot waits for the operator. Each copy is read once more from every member.
