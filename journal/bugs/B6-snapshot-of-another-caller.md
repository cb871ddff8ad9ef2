# B6: A repeated clear returned another caller's snapshot

**Found** by the independent tester of the guards. The operator and the tenant used the same custom request ID.

**Cause.** The history tells requests apart by ID and request time, which differs between two callers' custom IDs. The
snapshot store used the ID alone.

**Fix.** A stored snapshot has the request time too.

**Test.** `MemoryCommandTest.CallersWithOneIdEachGetTheirOwnSnapshot`. It failed without the fix. The script
`clear_retry_returns_other_callers_snapshot` exits with 0, and so does its control.

**Cost.** A new optional field in `StoredSnapshot`. A snapshot that a 0.2.0 switch hands over lacks it, and is matched
by ID for its last 60 s.
