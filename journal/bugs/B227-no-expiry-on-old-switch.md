# B227: nothing expires on a switch of 0.2.0

**Found by** the independent tester of the operator's tools. Between the upgrade of the allocators and that of a switch, its idle
allocations stay.

**Cause.** Since the fixes of B7 to B9, an expiry needs the switch's own idle time, which 0.2.0 does not report.

**First fix.** The leader estimates the idle time from unchanged counters. It starts again after a report that comes early or late
(B7) or has no lease (B8), and whenever the leader authorizes a memory command (B9). Replicas of 0.2.0 do not mark the get that
precedes one, so each of their gets counts. The first fix expired nothing until all were upgraded.

**What it left.** A plain get through such a replica is the same message as the one before a snapshot, and the old switch reports neither.
It therefore keeps the allocation too, which is safer than deleting one that is in use.

**Final fix.** Release 0.3.0 refuses switches and allocators of 0.2.0 ([one version check](../version-check.md)), so every switch reports
idle times. The estimator and its tests are deleted. Commit 4acd51a has them.

**Test.** `test_allocator_waits_while_a_switch_of_0_2_0_runs_and_can_be_downgraded`.
