# B56: a revoked credential's watches locked its tenant out

Found by the independent tester of the guards.

**Symptom.** After a rotation, idle watches of the old credential kept all 4,096 call slots of the tenant.

**Cause.** The slots belonged to the tenant, and a watch checked its credential only when it had a change to send.

**Fix.** Limits belong to the credential, and an idle watch checks it again whenever a tenant has changed.

**Test.** `faults/test_revocation.py`, `test_rotation_ends_a_watch_that_has_no_changes`. It failed without the fix.

**First case.** `revoked_watches_lock_tenant_out` and its control pass.

**Cost.** After any tenant change, a replica reads the record of each tenant that watches on it.
