# J8, L9: a missing loss notice did not fail the benchmark

**Found by** an audit of the journal. A run with 2,048 switches had counted 169 lost allocations without a notice, and with `--external-faults` that count failed nothing.

**Fix.** Each such allocation is a violation. The count now starts at the epoch in which the clients got their handles, because an earlier loss owes them no notice.

**Test.** `NoticeCheckerTest.RejectsAMissingNoticeOfAnExternalFault`.

**The explanation, tested.** The 169 were taken to be allocations without a handle. In a run with 16 switches, twelve were paused for 45 s under 50 creates/s, of which 42 failed or ended with an unknown outcome.
Then a quarter lost power with the leader. A temporary print applied the count of that time: 5 lost allocations had no notice, and none of them had a handle. None with a handle lacked its notice.
So the mechanism is real, and owes nobody a notice. The run with 2,048 switches was not repeated, so it remains unproven that all 169 were of this kind. In
[the runs of B874](B874-violations-after-a-quarter-fails.md), with 256 switches and about 500 losses each, no notice was missing.

**B1017.** The same run failed with five violations of P5, because the check of the benchmark's own faults still expected notices for allocations without a handle. It now has the same condition.
Test: `NoticeCheckerTest.RequiresNoNoticeAfterACreateWithAnUnknownOutcome`.

## Can the count still be wrong?

It could, in both directions, because it looked only at an allocation's first loss. A client that heard of one loss and missed the next passed. An allocation that was lost before its first handle,
and again just before its deletion, counted as a missing notice. Each lost epoch is now judged by itself. `lost_without_handle_count` reports the rest of the former count, so one run shows both.

Tests: `NoticeCheckerTest.RequiresANoticeOfEachLostEpoch` and `CountsALossBeforeTheFirstHandleSeparately`.

Three quarters of the switches were paused for 43 s under 100 changes/s, so that creates timed out. Then a quarter lost power with the leader, twice. Each tenant had two clients. These runs did not time the notices.

| Switches, on four cores | Losses with a notice | Failed creates | Lost without a handle | Missing notices |
|---|---|---|---|---|
| 96 | 121 | 5 | 3 | 0 |
| 128 | 119 | 7 | 3 | 0 |

With 256 switches and 800 clients, beside builds, most switches stayed silent for the two minutes after the pause, and the run gave no report. Those cores were saturated, and no other cause was sought.

**Can a client with a handle miss one?** No way was found by reading. The epoch is state and not an event: a handle is compared with the watch's latest record when it is opened, each new stream
starts with a full list, and a client whose probes fail reads the record every second. So a notice can be late, but comes once any allocator answers.

## Closed

[A repeat with 2,048 switches](../site-run.md#the-power-loss-again) had 7,412 notices and none missing. It had no loss without a handle either, with 46 failed creates against the 7,100 of the first run.
So the 169 did not recur, and their explanation rests on the smaller runs.
