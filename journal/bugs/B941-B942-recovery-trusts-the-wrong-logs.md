# B941, B942: a recovery missed tenant changes and did not refuse

**Found by** the author of the fixes of B822 and B940, by reading. Both were then shown on real processes.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B941 | Every node lost power, the allocators started an empty store, and a backup without tenants was restored. `capsule recover` succeeded, and the later tenants were gone | Another history was recognized only by a stored tenant record that the switches lacked | A store that starts empty gets a random history ID. Backups keep it, announcements carry it, and a recovery compares it |
| B942 | The allocators had no TCP to the holders 1 and 2. Switch 3 started, confirmed a suspension and failed. After a restore, `capsule recover` succeeded and lifted the suspension | A change accepted the copy of any selected switch, but a recovery asks for the holders of the newest announcement that it hears of | The store lists the holders of every announcement that a recovery can take for the newest, and a change needs a copy in each set |

The last commit with both is 6fbea85b. [recovery-evidence.md](../recovery-evidence.md) has the options.

**Test.** In `tests/faults/store/test_recovery_evidence.py`: `test_recovery_of_a_backup_without_tenants_refuses_the_logs_of_another_store` and
`test_tenant_change_is_not_acknowledged_by_an_unannounced_holder_alone`.

**Cost.** Concurrent tenant changes share one more read through the store's log. An election or a change of the holders costs one or two writes.
While every member of a former set is unreachable and still registered, tenant changes fail with an error that names those switches.
