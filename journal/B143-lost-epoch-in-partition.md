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

**Open.** A second group that is cut off in the 375 ms before the first is declared down, and forms a
majority with it. The next epoch still waits for the fencing. `ALostEpochStopsAlthoughItsSideGrows...` is an expected
failure. An attempt had the probes name a switch shortly before its declaration, so that peers exchange no cell lease with it, and
declared no switch down that knows of no peer. It passed both expected failures, but four tests of notices and recovery failed.

Since [B259](B259-second-crash-without-notice.md) the second group can be declared down as well. So can a switch that is cut
off alone while it knows of no other that is up, once the others return. Both equal crashes that P5 requires the leader to
announce. `ALostEpochStopsAlthoughItsSwitchKnowsOfNoOther` is an expected failure.
