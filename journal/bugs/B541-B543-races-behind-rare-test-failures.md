# B541 to B543: races behind rare test failures

Seven runs of the 661 fault cases, at 1.5 to 2 times the usual parallelism, had six failures with five causes.

| ID | Failure | Cause | Fix |
|---|---|---|---|
| B541 | A second change was applied while the audit log's disk hung | A call's timeout ran from its enqueue, and the log's stall from the later start of the write | Both use the line's deadline |
| B542 | `capsule status` timed out after 2 s during a recovery, twice | Each refresh waited 1.5 s for a list that the recovery holds back, and a call can wait for two refreshes | A leader with a wait reason gets 0.2 s. The test now allows 1.4 s, which always fails without that |
| B543 | A test hung in `subprocess.Popen` | With `group` it uses `fork`, and gRPC's prefork handler waited forever | `setpriv` sets the group, so every process starts by `vfork` |
| | A call failed after a partition between two allocators | The test sometimes cut off etcd's leader, which is B276 | It chooses an allocator that leads neither |

The fifth was a slow endpoint that a pause made look dead to its clients' [credits](../credits.md).
B541 has only the test that found it, which fails in under 1% of its runs without the fix.
