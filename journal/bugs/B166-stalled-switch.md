# B166: a switch that got no commands was reported as healthy

Found by the independent tester who checks recorded histories.

**Symptom.** With TCP to one switch dropped, changes hung and a suspension had no effect, without an alarm.

**Cause.** A stalled session only stopped placements.

**Fix.** The switch is shown as silent, which is a fault. After 5 s the leader steps down, so that another replica tries.

**Rejected design.** Declaring the switch down would end the wait, but would erase live contents, also when its control
thread only waits for a core.

**Test.** `test_switch_that_gets_no_commands_is_a_fault_and_keeps_its_contents` and
`test_another_replica_commands_a_switch_that_the_leader_cannot` failed on f9d3b18.

**First case.** The control passes. `stalled_switch_is_reported_healthy` exits with 2: it expects the suspension to return OK,
and that call now fails with `UNAVAILABLE`, because the switch has not got it.

**Cost.** While no replica reaches the switch, each steps down once in 30 s, and that switch's changes wait.
