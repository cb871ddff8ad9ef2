# Usage totals

The only counts of capsules were those of each allocation on its current switch. A move reset them, so after
three moves a third of a tenant's capsules were in no metric, and an allocation that lived between two scrapes
was never seen.

| Option | Verdict |
|---|---|
| Carry the counters with a move | Deletes and switch restarts still lose them |
| The leader adds up the differences of the allocations' counters | Loses up to a second at every move and delete, and a new leader has no base |
| Switches send differences, which the leader acknowledges after the commit | Exact, but needs a new message, resends and duplicate detection |
| A counter for each tenant in the packet path | One more cache line for each capsule |
| Switches send totals for each tenant, and the ledger stores the last one included | Chosen: reports are idempotent, and the packet path is unchanged |

The switch adds an allocation's final count to its tenant when it removes the allocation. Counters are read in
slices, so a removal during the read could count twice. Final counts therefore wait for the next report, which
makes every reported total a lower bound that the next one completes.

The price of idempotence is one stored count for each tenant and switch that it has used, about 20 bytes. With
700 tenants that have each used all 48 switches, that is 44 pages of 15 KB, each written every 5 s (computed,
not measured). At most one is written in a tick, and it joins a transaction that would run anyway.

Word-hours are integrated in memory at each change. Writing the page with every change would make them exact
across a failover, but adds up to 15 KB to a resize that otherwise writes 2 to 3 KB. We accept an error of at
most 5 s of one change instead.

Answers contain stored totals only. The leader's newer ones could fall back after a failover, which Prometheus
would read as a counter reset.
