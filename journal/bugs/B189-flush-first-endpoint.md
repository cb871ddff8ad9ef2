# B189: `Flush` waited for only one clock query

**Found** by an independent reviewer. The fix of B152 was incomplete.

The first endpoint's query ended the wait. `Flush` now waits for every endpoint that it has just addressed, for 50 ms in all.
The test is `BypassTest.FlushWaitsForTheClockQueryOfEveryEndpoint`. The reviewer's script exits with 0.
