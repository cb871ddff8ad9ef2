# J8, L9: a missing loss notice did not fail the benchmark

**Found by** an audit of the journal. A run with 2,048 switches had counted 169 lost allocations without a notice, and with `--external-faults` that count failed nothing.

**Fix.** Each such allocation is a violation. The count now starts at the epoch in which the clients got their handles, because an earlier loss owes them no notice.

**Test.** `NoticeCheckerTest.RejectsAMissingNoticeOfAnExternalFault`.

**Still open.** The run with 2,048 switches was not repeated, so the explanation of the 169, allocations without a handle, is not confirmed. In [the runs of B874](B874-violations-after-a-quarter-fails.md),
with 256 switches and about 500 losses each, no notice was missing. Few of their creates can have had an unknown outcome.
