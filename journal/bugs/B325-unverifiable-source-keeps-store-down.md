# B325: an intact store stayed down because its source could not verify itself

**Found by** the independent reviewer of [B264](B264-empty-member-copies-damaged-database.md)'s fix, which caused it.

**Symptom.** One member lagged by a snapshot, one had a new disk, and both waited for the intact third until the operator
acted. The third had just caught up by snapshot, or had lost its checksum file in a power loss, or ran release 0.2.0,
or etcd had purged its log during a long pass of checksums.

**Cause.** A verification needs the checksums and every log entry since. A source without those reported the same as one
whose file contradicts them, and no pass of checksums runs without a quorum. The checksum file was rewritten in place.

**Fix.** The checksum file is replaced atomically and synced. A source whose log does not reach back to its checksums checks
what it can: the old records against the checksums, and each key that the log writes after its last gap. If nothing is contradicted, it
reports its database as *unverifiable*. Such a database, and one of 0.2.0, is copied unless a majority of the members has
databases to compare, counting those whose etcd fails to start.

Waiting is the greater harm there. It stops every such store, although almost all are intact, and nothing that arrives later
could tell the operator more: the choice would be to accept the same database, or to lose writes to a backup. Release 0.2.0
copies it too. Taking checksums right after a snapshot was rejected as the fix, because it only shortens the interval and does
nothing for a member that has just been upgraded.

**Open**, under B264. Damage to a record that only the gap wrote, or to any record of a source of 0.2.0, is copied in that case.
No other disk is known to have the record's current value. `test_damage_inside_a_log_gap_is_not_copied` is the expected failure.

**Test.** `test_intact_database_with_a_log_gap_is_copied` and `test_damage_outside_a_log_gap_is_not_copied` in
`tests/faults/test_stale_damage_flag.py`, `SourceVerificationTest`, and `RecordChecksumsTest.APassDoesNotOverwriteThePreviousFileInPlace`.

**Cost.** Two fsync calls for each pass of checksums, which ends at most once a second. One additive field in the member report.
The file check of an unverifiable member reads its log twice more.

The reviewer of this fix showed one more case that B264 keeps: a source with a gap in its log is copied although it lacks a record
that its checksums cover, because the gap may have deleted it. `tests/faults/test_missing_record_with_log_gap.py` is its expected failure.

**Withdrawn.** 4acd51a is the last commit with this mechanism and its tests. A copy without a quorum now waits for the operator: see
[B264](B264-empty-member-copies-damaged-database.md).
