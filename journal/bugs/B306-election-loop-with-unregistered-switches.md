# B306: running switches that were not registered caused endless elections

**Found by** the independent tester of the operator's tools, after `rack remove` and after a restore into a new fleet.

**Cause.** A leader gives up its cell if half of the switches that it reaches have not answered for 250 ms. It reaches those of
the fleet file, but probes only registered ones that often. The others answered every 500 ms, so each leader looked cut off.
The other replicas then probed all of them, and looked better.

**Fix.** A leading replica also probes each reachable switch of its cell that has not answered for 100 ms.

**Test.** `test_running_switches_that_were_removed_cause_no_election` failed without the fix.

**Cost.** Up to ten more probes a second for each such switch, and now and then one for a registered switch whose answer is late.
