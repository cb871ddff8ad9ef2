# B30: a rolling restart lost usage

**Found.** The independent tester of the operator's tools. A few percent of the capsules were missing from the totals.

**Cause.** A drain ended before the switch's next periodic report.

**Fix.** The report that confirms a removal has the allocation's capsules, and the leader stores a draining switch's
counts at once.

**Test.** `test_drained_switch_has_reported_all_usage` in `tests/faults/test_switch_registration.py` fails on f9d3b18.
`UsageTest.KeepsTheCapsulesOfADrainedSwitchThatStopsWithTheLeader` adds a failover, and fails with the fix taken out.
The tester's script and its control exit with 0.

**Cost.** Up to one usage page is written for each move of a drain.
