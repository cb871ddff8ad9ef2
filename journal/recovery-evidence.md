# The evidence of a recovery

A recovery took silence for evidence in three places: it replayed whichever tenant logs had arrived after 2 s (B822, J5), trusted one fleet file (J2),
and trusted the wall clock (J3). The store cannot say whose answers are needed, because it has lost exactly those writes.

| Whose tenant log is needed | Verdict |
|---|---|
| Any one switch's | Rejected: a change waits for only one holder, so each holder can be the only one with a change |
| Every switch's | Rejected: a large fleet always has a dead switch, so operators would always pass the override. It also misses a restart, which answers with an empty log |
| Those of the holders that the leader has announced last | Chosen. The announcement names their incarnations, and goes to every switch, so that a silent set of holders is noticed |

| Where a switch keeps the announcement | Verdict |
|---|---|
| As an entry of its log, which a switch of 0.3.0 would accept | Rejected: 16,384 changes evict it, and with a higher key it would evict them |
| In a field of its own | Chosen. A recovery needs the overrides while every switch runs 0.3.0 |

**Another history.** After a power loss, the units start allocators on empty disks, and the restarted switches confirm that empty store. Its leader announces
holders with complete, empty logs. A random ID of the history in the store would show that, but it needs a new key and a rule for backups without it. The logs
already hold a copy of every stored tenant record, so a record without a copy shows it too, and that check was chosen first. It missed a backup without any tenant (B941),
so the ID was added after all. Only a store that starts empty gets one, so a store of 0.3.0 and all its backups agree on 0. A store that has never announced
holders accepts any ID, because the logs are then all that is left of the tenants. A new ID at every start that no running switch confirms would also cover
allocators that boot from old disks after a power loss. It was rejected: every backup from before an ordinary power loss would need the overrides.

**A holder that no recovery knows (B942).**

| Whose copy acknowledges a change | Verdict |
|---|---|
| A switch whose own announcement names it | Rejected: it can be the only one with that announcement |
| Every selected switch's | Rejected: one switch without TCP would block every tenant change |
| The same as the first, with announcements sent to the former holders first | Rejected: a new leader does not know them, and a switch that leaves and returns confirms under an outdated announcement |
| One member's of each set in the store | Chosen. A set is stored before its refill reads the records, so a change is either in that refill or sees the set |

A set is removed once a member has a newer announcement, or once the operator has removed all of its switches. The second rule trusts that not all of them
keep running, listed in the fleet file, while every switch with a newer announcement fails.

**A change that no holder has.** The first version left this: the voters confirm a change by UDP, so it was acknowledged although every TCP connection to the holders had failed.
A change now reads its copy back, by a read that names its time. A new kind of acknowledgement was rejected, because a switch of 0.3.0 would never send it.
That switch answers the read with its whole log. Refills and announcements are read back too: see [B940](bugs/B940-undelivered-tenant-change.md).

**The list of switches.** Equal fleet files prove nothing if all are outdated, so the holders also get the registered addresses. With that list, a silent
allocator need not block a recovery.

**The time.** The leader hears only the switches of the backup. The announcement therefore has the time, which each switch advances on its monotonic clock.

**Cost.** The leader reads a sample of its switches every 100 ms, instead of every 250 ms for each cell, and the sample has every node address. Each change of the
holders or the registered switches sends one small message to every switch, 32 in a tick. A tenant change costs up to 12 more reads, and fails while no holder can be reached. A restore after a power loss needs two options, and a
refusal for a silent switch takes 10 s.
