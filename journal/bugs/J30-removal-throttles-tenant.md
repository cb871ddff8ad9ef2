# J30, L12: a backend's removal throttled its tenant

**Found** by the independent check: at 20,000 capsules a second, a removal used up the tenant's burst, and another packet was throttled. The checker then counted such packets apart (L12).

**Cause.** A pool update sent ordinary capsules, and slowed down only once the bucket was empty.

**Fix.** The capsules for slots and rows have `is_background`, so they leave 80% of the burst. A tenant that uses its whole rate would starve them, and a removal
would then fail. So after 0.5 s without progress an update sends ordinary capsules for 0.5 s. It fails only after 10 s without progress; the former limit of
10,000 throttled capsules alone was about 0.1 s for a `PoolUpdate` in an event loop.

**Tests.** `LoadBalancerTest.RemovalLeavesTheBurstToTheOtherPacketsOfTheTenant` has the checker's original rule, that no other packet is throttled, with a bucket that only the test refills.
That checker is outside the repository. `PoolUpdatePriorityTest` covers starvation.

**Cost.** Beside a tenant at its limit, a pool change starts 0.5 s later and takes twice as long.

**B1177.** A tester of this fix found that any one admission counted as progress, so beside 98% of the rate a removal took 72 s instead of 2. An update now also competes if it gets under 1,000 capsules/s.
The test is `UpdateThatGetsFewAdmissionsCompetesToo`.
