# B910: a cancelled asyncio reset of heavy hitters lost its counts

**Found** by the tester of the client libraries, as a remark: Go protects such a read, and asyncio only warned.

**Cause.** The executor's thread cleared the counts, and nobody took its result.

**Fix.** The thread stores the report in its `aio.HeavyHitters`, and the next reset returns it, as after an unanswered call.
Ignoring the cancellation, as Go does, would keep a task from ending. A cancelled `take_snapshot(clear=True)` is repeated with its request ID.

**Test.** `test_cancelled_reset_loses_no_counts`.

**Cost.** The reset that returns a stored report clears nothing, so the next one covers a longer time.
