# U16: the audit log loses the lines of acknowledged changes

**Problem.** At 4acd51a a line was written about 2 ms after its answer, never synced, and skipped if the write failed. It was found
by reading, and all five cases of `tests/faults/control_api/test_audit_durability.py` fail there.

**Options.** Only the last was built.
- The record in the change's etcd transaction needs no second sync. But clears and loads have no such transaction, and the database would grow.
- A synced line before the change also covers changes that were never acknowledged. It lacks the result, so each change would need two lines.
- Chosen: sync the line between the change and its answer. One `fdatasync` covers all lines that arrived during the previous one.

A failed batch is truncated away and repeated with backoff. While that lasts, or a write has taken 2 s, the replica refuses new changes.
Otherwise a full disk would let a caller make any number of changes that are applied but neither acknowledged nor logged.

**Cost.** Resizes from Python, with three allocators on one virtual disk and four busy cores, in three alternating pairs of runs. The
builds also differ in other commits, so the figures are rough.

| Callers | | Median, ms | p99, ms | Changes/s |
|---|---|---|---|---|
| 1 | 4acd51a | 7.7, 4.1, 3.9 | 19.6, 8.9, 8.4 | 123, 233, 233 |
| 1 | Synced | 6.2, 5.8, 5.2 | 11.1, 9.9, 9.8 | 156, 168, 181 |
| 16 | 4acd51a | 10.7, 9.3, 7.0 | 28.1, 18.1, 14.0 | 1,344, 1,588, 2,097 |
| 16 | Synced | 11.2, 12.0, 9.5 | 25.5, 20.0, 22.3 | 1,294, 1,265, 1,450 |

In the two quieter pairs a lone change takes 1.2 to 1.7 ms longer, and one of 16 about 2.6 ms.

**Changed test.** `LeavesNoPartialLineAfterACrashOrAFailedWrite` expected the log to skip a failed line. It now checks the same two cases on `AppendToAuditFile`.
