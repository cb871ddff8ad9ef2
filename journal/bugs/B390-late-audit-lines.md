# B390: audit lines took over 20 ms

**Found** as a lead from a review of the code, and measured on a real allocator by the developer of the fix.

**Symptom.** A single call's line reached the file up to 20.5 ms after the client had the answer. The promise is 20 ms.

**Cause.** The writer collected lines for the whole 20 ms before it began to format them.

**Fix.** It collects for 2 ms.

**Another cause that is no bug.** In [B347](B347-denied-repeat-with-silent-allocator.md)'s test, lines appeared after the client's timeout. An allocator
waits up to 1 s for a memory command that it has sent, also beyond the caller's deadline. Its call ends then, so that the line can have the result.

**Test.** `AuditLogTest.WritesALineWithin20Ms` fails without the fix.

**Cost.** The writer wakes up to 500 times a second instead of 50.
