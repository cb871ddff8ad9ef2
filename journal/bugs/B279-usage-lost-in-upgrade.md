# B279: an upgrade from 0.2.0 loses capsule counts

**Found by** the independent tester who repeated the check of recorded histories. In three of three upgrades, the totals of a run of 25 s were about
1% short. Contents and epochs were intact, and a rolling restart of upgraded switches lost nothing.

**Cause.** A switch of 0.2.0 reports the last capsules of a removed allocation only in a later periodic report, and repeats
counts for a new leader only in every tenth. Its drain ended before that. The fix of B30 needs a new switch.

**Fix.** The last allocation of such a draining switch counts until two periodic reports have followed the last removal, and
this leader has had ten without a gap.

**Test.** `UsageTest.ADrainWaitsForTheCountsOfASwitchThatReportsThemLate`, with and without a failover.

**Cost.** The drain of a 0.2.0 switch takes 2 s longer, or until 10 s after a failover. Meanwhile it shows one allocation.
