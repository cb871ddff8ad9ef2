# B9: memory commands did not postpone expiry

Found by the independent tester of the allocator.

**Symptom.** An allocation was deleted 0.2 s after an acknowledged load.

**Cause.** Memory commands go from a replica to the switch, and the leader's idle time saw only capsules and changes.

**Fix.** Each memory command that reaches the switch restarts the idle time of [B7](B7-expiry-on-delayed-report.md),
snapshots included.

**Test.** `ExpiryTest.MemoryCommandsAreActivity`. It failed without the fix.

**First case.** `ttl_ignores_memory_commands` and its control pass.

**Cost.** None.
