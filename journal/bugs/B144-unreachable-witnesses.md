# B144: a switch that could not reach three witnesses never served again

Found by the independent tester who checks recorded histories.

**Symptom.** Every capsule got `no_lease`, a resize returned `serving`, and `capsule status` showed no fault.

**Cause.** Witnesses were chosen only by what the leader hears. Only a new epoch waited for the lease.

**Fix.** Heartbeats list the witnesses that have not answered for 0.5 s, and the leader chooses others. The switch keeps
asking those it has listed, so a new leader chooses the same set. Resizes and moves are answered only with a lease. A
switch that holds allocations and has no lease raises the fault `switch_without_lease`.

**Failed attempts and rejected designs.** The first version gave a switch that reaches no peer an empty witness set. It was
dropped, because such a switch cannot be fenced. That switch pauses instead.

**Test.** `PartitionTest.UnreachableWitnesses...` and `AResizeWaits...` failed with the list disabled.
`test_switch_without_a_lease_is_a_fault` failed on f9d3b18.

**First case.** `leaseless_switch_keeps_witnesses` and its control pass.

**Cost.** One additive field. A resize or move waits while its switch has no lease.
