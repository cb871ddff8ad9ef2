# B1335: a large transfer is hedged during TCP's slow start (open, the remainder of B1239)

**Found by** the tester who reviewed the fix of [B1239](B1239-large-transfer-hedged.md). It needs no fault, and is no regression.

**Symptom.** A snapshot with a clear, and a load, of 10 MiB at 20 Mbit/s:

| Round trip | Result |
|---|---|
| 20, 60 and 120 ms | 4.5 to 5.2 s, 10 MiB sent |
| 160 and 200 ms | 6 of 6 fail at the timeout of 10 s, 22 MiB sent. The clear has run, so the switch holds the only copy |
| 200 ms, one allocator | 5.6 and 5.7 s |
| 200 ms, timeout 30 s | 5.6 and 5.8 s, 10 MiB sent |

**Cause,** by reading. From 400 ms on, `ComputeHedgeTime` judges a transfer by its mean rate since the first byte. TCP is then still in slow start, so a transfer that needs 56% of the timeout appears too slow.

**Not tried,** for lack of time to test it. The rate could count only after the first 1.5 to 2 s of a transfer that keeps moving.

**Test.** `HedgeTimeTest.WaitsForATransferThatEndsInTimeAfterSlowStart`, an expected failure. Its model of slow start is hedged at 200 ms and not at 120 ms, like the real transfer.

**The opposite error.** With a slow path to one replica and a long timeout, the hedge comes too late: one snapshot took 33 s instead of under 1 s.
That is a cost of B1239's fix, and has no test. Capping the deadline at the server's `transfer_timeout` was suggested and not tried.
