# B233: a leader that lost only its switches took 1.8 s to fail over

Found by the independent reviewer of earlier fixes. A loss notice then took up to 2.6 s. The independent tester who
checks histories reported the same as B236, also for a cut from half of a cell.

**Cause.** The fast transfer required most replicas to be silent too. Otherwise the leader could not tell its own fault from
the switches', because the others' counts of reachable switches were too old.

**Fix.** The leader names such a cell in its heartbeat. The others probe its switches at once, and it hands the cell to one that hears most.

**Test.** `test_leader_that_stops_hearing_the_switches_gives_way_before_it_times_out`, which failed without the fix.
