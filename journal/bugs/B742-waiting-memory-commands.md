# B742, B743: commands that waited for a switch delayed other snapshots

**Found** by the tester of the history. Reads of lost allocations delayed their tenant's other snapshots by 9 s (B742). Large reads of a silent switch delayed other tenants' by up to 4.6 s (B743).

**Cause.** A command held its tenant's slot during its retries, and one of the replica's four permits for the whole timeout of 1 s.

**Fix.** A command frees all of them during a retry delay, and once its switch has been silent for 25 ms plus its sending time. Three limits keep what the slots had also done:

| Limit | Keeps |
|---|---|
| Four calls of a tenant for each allocation | Their order, so that none is overtaken by 1,024 others and gets `UNKNOWN` |
| Four calls of a tenant wait for the retry budget | Other tenants' share of it |
| A tenant sends a switch no large command while one has stalled there | The bytes under way |

Permits for each switch were rejected: the commands in such a queue would each wait out a timeout with an outdated authorization.

**Tests.** The first two of `test_stalled_calls.py`.

**Cost.** Each tenant with a large command for a silent switch still takes a permit for 25 ms in each second, so 160 of them can occupy a replica's four. A call that waits for
its allocation's turn is already decoded, which doubles its bytes.
