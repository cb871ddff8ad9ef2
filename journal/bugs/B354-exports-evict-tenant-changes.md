# B354: exports of profiles evicted a tenant's deletion from the switches

**Found by** the independent tester of the operator's tools.

**Symptom.** After 24 exports of 700 tenants, a recovery brought back a deleted tenant.

**Cause.** An export fetches each credential with an update that names no field. That counted as one of the 16,384 changes that switches keep.

**Fix.** Such an update is not logged. It also leaves the record's time of change alone, by which a refill is ordered.

**Test.** `test_empty_tenant_updates_evict_no_lost_change` in `tests/faults/test_store_recovery.py` failed without the fix.

**Cost.** None.
