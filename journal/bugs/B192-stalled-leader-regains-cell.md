# B192: a leader that could not command a switch got its cell back

Found by the independent reviewer of the fix for [B166](B166-stalled-switch.md).

**Symptom.** With two cells the leader stepped down, led again at once, and resizes timed out.

**Cause.** The return to the preferred replica considered only answers to probes.

**Fix.** After such a step-down the replica's heartbeats decline the cell for 5 minutes.

**Test.** `test_leader_that_cannot_command_a_switch_does_not_get_its_cell_back` failed without the fix.

**First case.** `stalled_leader_regains_cell` and its control pass.

**Cost.** One additive field. While the fault lasts, that switch's changes wait for 5 s every 5 minutes.
