# B336: a fenced switch without witnesses served its lost epoch

**Found by** the independent reviewer of B316's fix. The bug is older than that fix.

**Symptom.** A switch was cut off and fenced, and the next epoch answered elsewhere. It then acknowledged 3 to 52 writes of the
lost epoch, when it was added again to a cell without other switches, or when `capsule recover` reached it after a restore.

**Cause.** A switch without witnesses needs no grant. One Configure both emptied its witnesses and removed its allocations, and
the lease became unlimited before the removal jobs had run.

**Fix.** The switch keeps its former witnesses until no revoked allocation is installed. The rest of the membership applies at
once, because its reports confirm which subjects it no longer grants to. [B346](B346-restore-revives-cell-lease.md) replaced this with a limit on the lease.

**Test.** `readded_alone` in `tests/faults/test_readded_only_switch.py` and the restored case of `test_recovery_lease.py` fail
without the fix. They are the reviewer's own cases.

**Cost.** A switch that loses its last witness depends on its former ones until its pending removals have run.
