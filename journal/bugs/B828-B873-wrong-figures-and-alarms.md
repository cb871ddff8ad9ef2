# B828, B830, B832, B871 to B873: wrong figures and alarms

**Found by** the testers of the operator's tools and of the dashboard. The last commit with these is 6fbea85b.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B828 | Every change failed for the audit log, without an alarm | The heartbeat omitted the audit log's state | It is a store problem |
| B830 | The default quota was reported divided by the number of cells | Only the leader multiplied it | The API adds `effective_quota_words`, which the libraries and the dashboard report. `quota_words` keeps its documented meaning |
| B832 | A recovery fired `CapsuleFrequentElections` | It raises the term by 1.8e9, and the term was the counter | Both counters restart at a recovery, and are absent during a halt. Subtracting the skipped values was rejected: the lost writes can include an earlier skip |
| B871 | After an outage the history showed 81/s and then 5,660/s for a steady 800/s | The counts of the outage went to the first view that had counters again | They are spread over the time since the allocation's last counters |
| B872 | A dead allocator's page called a tenant unknown, or kept the previous one's panel | Every failure was drawn like a 404 | The panel says that it cannot be read, and is hidden when the selection changes. An unknown throttled rate says so |
| B873 | No trace of a suspension or of a drain's end. Lists were cut silently. An alarm named only an earlier crash's victims | Not recorded, or sorted by count alone | The history marks suspensions, a `switch_drained` event ends a drain, headings state their limits, the latest loss goes first, and long names wrap |

**Test.** `tests/faults/monitoring/test_reported_figures.py`, `tests/monitor/fleet_view_test.cc`, `tests/monitor/test_dashboard.py` and
`ChangeTest.AFinishedDrainRecordsOneEvent`. `CountsNoCapsuleTwiceAcrossFailoversAndMoves` had required the burst of B871 in its last interval, and now requires half of it.
`TheDefaultQuotaIsOneSwitchForEachCell` had required the figure of B830, and now requires the quota that its refusal names.
