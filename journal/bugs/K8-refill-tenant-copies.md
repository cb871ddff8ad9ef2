# K8: restarted switches never got the tenant changes again

**Found.** Known from reading, in rollback-and-recovery.md. A recovery then revived a deleted tenant and lifted a
suspension.

**Cause.** A change was sent once, and switches keep it in memory.

**Fix.** The replica that leads the first confirmed cell sends the stored records to each holder that is new or has
restarted. A change is still lost if every holder restarts while the store is gone, since nothing else has it.

**Test.** `test_recovery_repeats_tenant_changes_after_every_switch_has_restarted` in
`tests/faults/test_store_recovery.py`, which fails on f9d3b18.

**Cost.** Four status requests a second in the fleet, and one read of the tenant records for each restarted holder and
each failover.
