# B143: a lost epoch acknowledged writes for as long as a partition lasted

Found by the independent tester who checks recorded histories.

**Symptom.** Four of twelve switches were cut off. One of them still acknowledged writes 17 s later, after its epoch had
been declared lost and its tenant deleted.

**Cause.** Three of its five witnesses were on its side and kept granting its lease.

**What cannot be had.** To the leader this partition equals a crash of four switches, which P5 requires it to announce. To
the switch it equals a crash of the allocators and of the other eight switches. So no protocol keeps P5, stops the lost
epoch, and also serves whenever half of a switch's witnesses answer. The last one gives way.

**Fix.** A switch also needs a *cell lease*. The leader grants it in its probes, for a heartbeat that a commit has followed.
Without such grants the switch asks all switches of the cell that are up, and needs half of the others. A leader declares a
switch down only while it hears half of the cell, so the two sides of a partition cannot both qualify. Fencing is unchanged.

**Failed attempts and rejected designs.** Granting only while the witness has a lease was rejected on reading: a closed
group survives it. The first version looked for a commit between a heartbeat and the next probe only. Commits and probes
have the same period, and in one phase no grant was ever made. It also gave a switch that is down no peers, and so no need
for the lease while its removal was pending.

**Test.** `PartitionTest`. Three `ALostEpoch...` tests failed with the cell lease disabled. Simulator seeds 700000 to 702999
passed. The cell lease now hides a missing fence delay in 199 of the first 200 seeds, so that safeguard is checked by
`TheNextEpochWaitsForTheLeaseOfTheWitnesses`, which failed with the delay removed.

**First case.** `lost_epoch_serves_during_partition` and its control pass. The last answer comes 1.0 s after the cut.

**Cost.** With no leader and half of the cell unreachable, the other switches pause. Without a leader each switch asks every
peer once in 0.7 s. Every switch gets a Configure when one goes up or down. The new fields are additive, and switches of
0.2.0 neither need nor grant the lease.

**Two further cases.** Cells of over 256 switches had no cell lease. One switch in 16 now grants it there. And switches that
joined during a partition outvoted the side that still served. Each record now lists the switches that may not know its state,
and a silent switch with allocations is declared down only if it lacks half of the peers that it knew of.
`LargeCellPartitionTest` and `SwitchesThatReturnDuringAPartition...` failed without these changes.

**A growing partition.** A second group that was cut off in the 375 ms before the first was declared down still seemed to answer,
and formed a majority with the first. The probes now name a silent switch from 0.6 s before its timeout, and their recipients exchange no
cell lease with it. Only a peer that has answered such a probe counts for the declaration. B332 added the exception for a switch
that reaches all its peers, and describes the remaining cost.

The first version of that delayed the notices of a new leader by a round of probes, which now starts at once. It also excluded the switches
that a recovery declares down. `GrowingPartitionTest` and `tests/faults/test_growing_partition.py` fail without the fix.

**The last case, and U6.** A switch that was the only one up in its cell needed no lease, so its lost epoch could answer without a time limit. To the
leader its partition equals a crash, and to the switch an outage of the allocators. Withholding the notice failed
`RollbackTest.HalfOfTheSwitchesEndAStaggeredPowerLoss`. So service during that outage gives way: every switch needs the lease.
Any other switch could answer for up to 1.2 s after its notice. Each notice now follows the end of the epoch:

| Cause of the loss | The notice waits for | Test |
|---|---|---|
| Silence | 1.344 s after the last grant. The ledger's head passes the ages of the leader's grants on, because a wait from the election would exceed 2 s | `LeaseEndFailoverTest` |
| A failed source of a move | The destination's answer to a `MoveCancellation` datagram | `MoveTest.ADestinationThatSendsNoReportServesNoLostEpoch` |
| A rejected placement | The switch's confirmation of the removal. Stopping the old version in the switch was rejected: a move can still resume there | `TheNoticeOfARejectedPlacementFollowsItsRemoval` |
| A recovery | Every switch to be empty. Until then the ledger's records are not shown | `RecoveryTest.ANewEpochWaitsFor...` |

The simulator and the history checker now reject any answer after a notice. Two test limits follow from the rule: the notice of a crash may take
1.394 s instead of 1.2 s, and that of a switch which its peers still hear 6.5 s instead of 6 s (5 s, and then the lease).
A switch of release 0.2.1 may serve without a lease, so only its exit or a forced removal fences it (B453).
