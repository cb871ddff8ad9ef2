# B137: Concurrent clears lost a snapshot without a fault

**Found** by the independent tester of histories. With six readers of a 10 MiB allocation, a call failed with `UNKNOWN`
and its increments were in no snapshot.

**Cause.** Another caller's clear evicted the stored snapshot while its answer was still streaming. A hedged copy got
`UNKNOWN`, and the library cancelled the attempt that carried the only copy.

**Fix.** The switch holds a snapshot until its caller has it; see K5-lost-snapshot.md. And the library reports `UNKNOWN`
only when no other attempt is outstanding.

**Test.** `RpcLoopTest.AnUnknownResultWaitsForTheAttemptThatHasTheResult`. It failed without the fix. The tests of K5
cover the hold. The script `concurrent_clears_lose_snapshot` exits with 0, and so does its control.

**Cost.** An `UNKNOWN` can take until the timeout if another replica is silent.
