# B3: A late refusal made a capsule execute twice

**Found** by the independent tester of the clients. A copy of a refusal arrived 256 attempts late and started another
attempt of an executed capsule.

**Cause.** The request ID has 8 bits for the attempt.

**Fix.** When the attempt number wraps, the capsule takes a new generation, so no two of its attempts share an ID. More
bits would only have been a larger window.

**Test.** `RefusalTest.CopyOfAnOldRefusalStartsNoAttempt`. It failed without the fix. The script
`late_refusal_executes_capsule_twice` exits with 0, and so does its control.

**Cost.** One counter and one branch for each capsule.
