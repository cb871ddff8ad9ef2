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
