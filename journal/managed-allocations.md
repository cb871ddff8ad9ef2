# Managed allocations

A raw clear or load rewrote a cache's or balancer's memory within an epoch, although both protocols assume that only their capsules
change it. A loaded snapshot pinned flows to removed backends (B411), and a cache served whatever was loaded (U2). The allocators counted
such changes in `memory_change_count`, in a separate step before and after the command, so a refused load was counted too (B358).
4acd51a was the last commit with the count.

| Option | Verdict |
|---|---|
| Repair after each counted change | [Tried](bugs/B411-load-revives-removed-pins.md): pool changes blocked for 15 to 31 s |
| The replica refuses loads | One that it has already sent runs after the marking. It also refuses the repeat of a load that ran |
| The switch refuses them, after it has looked up the request ID | Chosen |

The marking is answered, and shown in the record, only once the switch has confirmed it. Marking in `Serve` and `Open` alone would
leave loads before the first of them, and a restore could lose the mark. So `MakeTables` returns a table that makes the allocation
managed from its creation, without a change to tenants' programs. That also covers the memcached front end.

A clear raises the epoch and keeps the blocks. Declaring an ordinary loss would wait 0.7 s for forwarding leases and place the
allocation anew. The switch already replaces the contents when it sees a higher epoch, and revokes the old one first.

**Cost.** No snapshot can be loaded into these services. Their clear needs what any change of the record needs, and clients must adopt its epoch.
