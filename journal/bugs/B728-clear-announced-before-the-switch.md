# B728: a cleared epoch answered after its loss notice

**Found by** the independent tester of the ledger.

**Symptom.** A managed allocation was cleared while the leader's commands did not reach its switch. Clients got `lost` at once, and the old epoch
answered for another 5.6 s.

**Cause.** The first commit of the clear raised the epoch, and every commit is announced.

**Fix.** `DescribeAllocation` shows the previous epoch until the switch has confirmed the new one, as it does for a rotated token. Memory commands
wait meanwhile, since either epoch may be in force. The record itself has the new epoch from the first commit, so a leader of release 0.3.0
completes the clear correctly. Keeping the old epoch in the record would have let such a leader acknowledge a clear that never ran.

The other causes of a new epoch already wait for the end of the old one: a fence, the removal of a rejected placement, and a recovery.

**Tests.** `PendingClearTest`, and `NO_CLEAR_CONFIRMATION` in `spec/leases.pml`. The simulator never cleared, and does from seed 4,000,000. Without the
fix, the first two seeds with clears both failed.

**Cost.** The notice comes one round trip and one commit later. A client with capsules in flight can hear of the new epoch from the switch first, and
then gets the switch's general reason instead of "the allocation was cleared".
