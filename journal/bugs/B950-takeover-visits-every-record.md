# B950: a takeover visited every record in one event

**Found** by the count of [bounded work](../bounded-work.md): 145 ms at 100,000 allocations.

**Cause.** A follower kept the allocations' indexes, but the new leader still read each record for its operation, policy, losses, shards and traffic. It also parsed
every stored result, and freed the follower's copy of the ledger.

| Option | Result |
|---|---|
| Load in slices | Not built. Each event is short, but the failover is no shorter |
| Followers keep these indexes too | Chosen |

**Fix.** A `TakeoverIndex` has the busy records, the incomplete shard sets, and counts by policy and by generation. The `ResultStore` follows the pages: it indexes what was appended, and
starts again after any other change, such as a rollback. The notices of lost allocations are repeated by a job.

**Cost.** A follower now also holds the index of the results and a traffic entry for each allocation. A leader keeps its serialized copy of the ledger until its term ends.

**Measured** in the simulator on a busy host, once each. With 45,000 allocations of one tenant, the passes over records and results take 0.3 ms. Collecting and parsing the other records,
among them 450 of the usage log, took 14 to 25 ms there, which is not explained. In `liveness_bench --switches 2048`, the longest step fell from 140 to 96 ms.

**Tests.** `BoundedWorkTest.ATakeover*`.

**Left: [B1016](B1016-takeover-visits-every-tenant.md).** The takeover still visited every tenant and switch. That benchmark has 30,718 tenants: 21 ms for the policies and memberships, 25 ms for the usage, and 7 ms for parsing.
A follower that has fallen behind its watch also still reads the ledger in one event.
