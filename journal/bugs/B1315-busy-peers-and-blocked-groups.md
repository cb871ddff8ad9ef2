# B1315, B1316: two busy peers stalled a drain, and a lost group delayed its creates

**Found by** an independent tester of the fixes for B1205 and B1212, who also fixed both.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B1315 | A member of an anti-affinity group needed the rack of B, which needed that of C. With 16 callers on each of B and C, its drain or new epoch waited until they stopped, and named no reason | The search ended at the first busy peer, and only that one was held. The hold alternated between B and C | The search plans for a busy peer as for an idle one, so the hold goes to the one that can move. Only a peer that is already changing its rack ends the search |
| B1316 | In a lost affinity group that fitted nowhere, a create with a queue timeout of 200 ms was refused after 2.08 s. Release 0.3.0 took 0.22 s | The request waited for the choice of a rack even if the `Relocator` had found none | Both share `BlockedGroups`, and a request waits for no group in it. A first version missed groups of one member, which the `Relocator` plans singly |

For B1315, holding every busy peer of the search was rejected: it delays peers that cannot move, and takes a tick for each within one timeout.
For B1316, ending the wait at the queue timeout was rejected: a short timeout would refuse a request that fits, or let it choose the rack.

**Tests.** `BusyMemberTest.AChainOfAlwaysBusyPeersVacatesARack`, `ADrainIsReportedAsBlockedIfNoAlwaysBusyPeerCanMove` and `MoveGroupTest.AQueueTimeoutHoldsInALostGroupThatFitsNoRack`, and the tester's scripts.

**Limit.** A request still waits, beyond a shorter queue timeout, while the former switches of its group are being fenced.
