# B1300: a process at its limit of descriptors spent its time counting them

**Found** by timing the case `churn` against 0.3.0, on an idle machine. It verified 11.8, 9.1, 12.6 and 14.4 M/s, against 14.4 in the three runs of 0.3.0 that did not crash.
Within a run the rate fell from 14.4 to 1.5 M/s. No test and no tester had run that case since the fix of B756.

**Cause.** At 400 changes/s the generator has about 750 tenants, whose sockets reach its 20,000 descriptors less the 2,048 spares. B756's check polled numbers from the highest down until enough were free.
Near the limit that is all 20,000, and each open one runs its file's `poll`. A switch offers a lane every 5 ms to an endpoint that has none, and each offer was checked again. The slow threads then
released leaving tenants late, which took more descriptors. B756's entry has a cost of 40 us, measured in an empty process.

**Wrong guess.** The endpoints' address leases were suspected first, because the fall began after about 2 s. A profile showed `sock_poll` instead.

**Fix.** A refusal stands for 100 ms in the whole process (`DescriptorGate`). The check before the doorbell does not use it, or one refusal would fail every set-up in progress.
The count polls only the spare numbers, and finds the free ones below them with `F_DUPFD`.

One run each, with 850 tenants, 400 changes/s and 4.8 M/s, and 3 to 12% steal:

| With | Verified, M/s | p50, ms |
|---|---|---|
| 0.3.0 | 4.8 | 0.16 |
| B756's check | 1.0 | 683 |
| The new count alone | 3.1 | 167 |
| The gate alone | 4.8 | 8.4 |
| Both | 4.8 | 2.1 |

The rest of the gap is UDP: an endpoint's timer (B789) takes a fifth descriptor, so the same limit holds about 6% fewer of these tenants on lanes.

**Tests.** `LaneSetTest.RepeatedOfferAtTheDescriptorLimitCountsNoDescriptors` and `DescriptorLimitTest`.

**Cost.** A lane can start up to 100 ms after its descriptors became free.

**The case `churn` afterwards,** in three runs that alternated with 0.3.0: 14.26, 14.40 and 14.39 M/s, against 14.30, 14.40 and 14.40. The p99 was 689, 138 and 132 ms, against 630, 94 and 7, with up to 3% steal in the first pair.
