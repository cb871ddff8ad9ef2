# B1207, B1209: the admission queue kept or dropped the wrong requests

**Found by** an independent tester of the control plane.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B1207 | The queued requests of a tenant that was suspended or deleted, or whose credential was rotated, stayed queued. After a resumption they were granted | The policy was checked only in an attempt, which needs freed memory | A new policy or a deletion refuses them at once, and those that wait for another change. The operator's requests stay |
| B1209 | After a failover, a queued request got "the admission queue is full" | New requests reached the new leader before its repeat | The limits are twice as high for a request whose queue deadline is in the ledger |

**Tests.** `PolicyTest.ASuspensionRotationOrDeletionRefusesTheTenantsQueuedRequests`, `AdmissionTest.AQueuedRequestKeepsItsSlotIfNewOnesFillTheQueueOfTheNextLeader`, and the tester's scripts.

**Cost.** A tenant's update scans the waiting changes. After a failover the queue can hold 8,192 requests.
