# B227: nothing expires on a switch of 0.2.0

**Found by** the independent tester of the operator's tools. Between the upgrade of the allocators and that of a switch, its idle
allocations stay.

**Cause.** Since the fixes of B7 to B9, an expiry needs the switch's own idle time, which 0.2.0 does not report.

**Fix.** The leader estimates the idle time from unchanged counters. It starts again after a report that comes early or late
(B7) or has no lease (B8), and whenever the leader authorizes a memory command (B9). Replicas of 0.2.0 do not mark those, so the
estimate counts only once all are upgraded.

**Test.** Every `ExpiryTest` also runs with the reports of 0.2.0. The wait for old replicas has no test.

**Cost.** Such an allocation expires up to 2 s later than on a new switch.
