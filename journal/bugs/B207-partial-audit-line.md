# B207: an audit record was joined to a partial line

**Found by** the independent tester of the operator's tools. After a full disk, a later record followed half of an
earlier one, and JSON readers dropped it.

**Cause.** The log ignored a short write, and what a crash had left.

**Fix.** Each line is flushed by itself. After a failure, and on opening, the file is cut back to its last complete
line. The next record counts the lost ones as omitted.

**Test.** `AuditLogTest.LeavesNoPartialLineAfterACrashOrAFailedWrite` failed without the fix. The tester's script exits
with 0.

**Cost.** One write for each line, on the log's own thread.
