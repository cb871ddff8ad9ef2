# B722: an epoch served after its loss notice, because the switch's own heartbeat counted as a refusal

**Found by** the independent tester of the ledger.

**Symptom.** Of three switches, the first was excluded while the second missed that and kept granting its lease. When a heartbeat of the first
arrived, the leader declared it down. It kept acknowledging writes of epoch 1 beside epoch 2.

**Cause.** Holder and leader each counted a quorum by their own code. The holder counts itself as a grant. The leader asked a suspected switch about itself
too, and took the answer, "no grant for a long time", for a refusal. So its proof was short of one grantor.

**Fix.** Both call `FindQuorumTime` in `base/lease_quorum.h`, which counts the holder without asking. The leader also ignores a switch's report about itself, so
a heartbeat no longer advances the fence of its own sender before it is counted as an answer.

**Tests.** `ThreeSwitchLeaseTest.TheHeartbeatOfAnExcludedSwitchIsNoRefusalOfItsOwnLease` fails without the fix. `spec/leases.pml` fails with `NO_OWN_GRANT`.
The simulator had cut only whole links, for at most 5 s, and an exclusion against a granting quorum takes 5 s. From seed 4,000,000 it drops one switch's heartbeats
for up to 9 s, and the commands of others meanwhile. Without the fix, 1 of 150 such seeds failed.

**Cost.** None.
