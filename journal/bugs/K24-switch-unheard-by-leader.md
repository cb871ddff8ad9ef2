# K24: a switch that only the leader could not hear lost its state

Known from [the design of failure detection](../cell-failure-detection.md).

**Symptom.** Changes waited for 5 s, and the switch was then declared down.

**Cause.** The leader kept its cell although another replica reached the switch. One witness that shared the fault even
shortened the timeout to 1.15 s.

**Fix.** The cell passes to a replica that reaches more of its switches. Replicas tell each other of switches that are not in
the fleet file. A silence is not confirmed while enough witnesses for a lease hear the switch.

**Test.** `test_switch_that_only_the_leader_cannot_reach` failed on f9d3b18. `PartitionTest.OneWitness...` failed with the
old rule. The case of an added switch has no test.

**Cost.** Changes wait for about 2 s and one transfer. A switch is still declared down after 5 s if no replica reaches more
switches than the leader.
