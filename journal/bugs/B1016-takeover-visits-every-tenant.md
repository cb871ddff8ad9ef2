# B1016: a takeover visited every tenant in one event

**Found by** the fix of [B950](B950-takeover-visits-every-record.md): about 50 ms at 30,000 tenants, before the first probe.

**Cause.** The new leader parsed every policy and usage record, copied each tenant's policy, and compared each tenant's memory with its stored total.

**Fix.** A follower parses the stored policies as they arrive. The leader takes the index of the records' policies as it is, and merges a tenant's when that changes.
The usage records are read by a job once the leader is ready. Meanwhile the meter keeps each change of memory with its time, each report and each request for totals, and applies them in order afterwards.
The follower keeps each tenant's word count, so the gaps of the election are judged by the counts at its time.

**Rejected.** Followers that keep the totals would parse the counts of every group of switches 11 times a second.

**Also.** The job shifted the slices of a mass loss, and `ANewLeaderFinishesAMassLossWhoseSwitchesHaveRestarted` then had an event of 41,403 units. The last slice of rewrites, a full commit and the first placements had
met in it. The placements now begin in an event with few other allocations to advance. The largest event of `BoundedWorkTest` has 35,392 units.

**Measured** once, on a host with a load of 90: the longest step of `liveness_bench --switches 2048` took 44 ms. B950 recorded 96 ms on another day. The takeover still visits every switch.

**Cost.** A request for usage waits for the load. A leader finds a damaged usage record only after it has begun to lead, and then steps down.

**Tests.** `BoundedWorkTest.ATakeoverVisitsFewTenants` was the expected failure. `ANewLeaderReadsTheUsageOfManyTenantsInSlices` and two of `UsageTest` are new.
