# B1250: during the upgrade from 0.3.0, concurrent tenant changes stalled the allocators

**Found** by the tester of the operator's tools, with upgraded allocators, 12 switches of 0.3.0 and 700 tenants. No fault was needed.

| Entries in each log | Concurrent updates | Result |
|---|---|---|
| 700 | 64 | An election, and a resize of 3.1 s |
| 4,000 | 64 | Most updates timed out after 10 s. A crash's `lost` took 2.9 and 3.2 s |
| 8,000 | 24 | Half timed out, as did other tenants' resizes. Allocators grew from 40 to 270 MiB |
| 8,000, on upgraded switches | 64 | Each took 0.4 s |

**Cause.** Each change reads its entry back from every holder. A switch of 0.3.0 ignores the filter of that read, and sends its whole log.
So a change brought 12 logs to the leader. After 200 ms it was repeated with twice as many reads.

**Fix.** A heartbeat says that its switch filters its log, and each replica remembers the incarnations whose heartbeats do not. A change needs no confirmation from a set of
holders with such a member, and so sends no read. A recovery refuses every announcement of that set anyway, because the member's log has no incarnation.
An announcement with its successor follows a refill from the store.

**Rejected.** Learning the release from the first answer: a burst has sent all its reads by then. Sharing one read among the pending changes: with full logs, three reads at once still caused an election.

**Test.** `test_tenant_changes_do_not_read_the_tenant_logs_of_switches_of_release_0_3_0` counts the bytes that a switch sends.

**Cost.** Three bytes in a heartbeat. As in 0.3.0, a change does not wait for its copies while a holder runs that release.
A refill and an announcement still read each whole log, as do the changes during the moment in which a set without such a member is being replaced by one with it.
