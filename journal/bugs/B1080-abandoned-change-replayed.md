# B1080, B1082, B1083 and B1085: a recovery took the wrong copy of a tenant

**Found by** an independent tester of the operator's tools.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B1080 | A recovery gave up a tenant's deletion, because the holders were cut off. The restore of a later backup replayed it, and deleted the tenant with its allocations | Switches keep their entries, and the replay took any copy that was newer than the record | It ignores the copies from before the store's previous recovery. An attempt within the same halt does not count as one, so its retry can still use more evidence |
| B1082 | The restore of a 0.3.0 backup undid a narrowed default network for good | `follows_default_networks` is first set without a new time of change, so the copies that had it lost | `IsNewerRecord` prefers them at equal times |
| B1083 | `recover --keep-credentials` brought back the credentials that an earlier recovery had revoked | A revocation has no new time of change either | The record has the time of its revocation, which decides at equal times |
| B1085 | After a power loss the allocators ran on empty disks, where a tenant was created and deleted. The restore then deleted the tenant of that name in the backup | The other history only caused a refusal, which the operator must override. Its entries were replayed | Each entry names its history, and a recovery skips those of another |

The comparison uses a copy's request time, which no later call can undercut. A new time for every record was rejected: it misses abandoned creations, and looks like an eviction in a large fleet.

**Tests.** `test_later_recovery_replays_no_change_that_an_earlier_one_gave_up`, `test_kept_credentials_are_those_of_the_previous_recovery`, `test_recovery_replays_no_change_of_another_store` and `test_backup_of_release_0_3_0_brings_no_former_default_networks_back`. Each fails without the fixes.
