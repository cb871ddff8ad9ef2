# B227: nothing expires on a switch of 0.2.0

**Found by** the independent tester of the operator's tools. Between the upgrade of the allocators and that of a switch, its idle
allocations stay.

**Cause.** Since the fixes of B7 to B9, an expiry needs the switch's own idle time, which 0.2.0 does not report.

**Fix.** The leader estimates the idle time from unchanged counters. It starts again after a report that comes early or late
(B7) or has no lease (B8), and whenever the leader authorizes a memory command (B9). Replicas of 0.2.0 do not mark the get that
precedes one, so each of their gets counts. The first fix expired nothing until all were upgraded.

**Remaining.** A plain get through such a replica is the same message as the one before a snapshot, and the old switch reports neither.
It therefore keeps the allocation too, which is safer than deleting one that is in use.

**Test.** Every `ExpiryTest` also runs with the reports of 0.2.0. `GetsOfAnUpgradedReplicaAreNoActivityBesideAnOldReplica` fails with
the first fix, and `GetsOfAnOldReplicaAreActivityOnAnOldSwitch` has the expected failure.

**Cost.** Such an allocation expires up to 2 s later than on a new switch.
