# B178: a late scan unpinned a drained backend

**Found by.** The reviewer of the services.

**Symptom.** While an update was paused, its removed index got a backend, flows and a drain. The update then
unpinned those flows.

**Cause.** The fix of [B76](B76-removal-livelock.md) took "no weight in the newest pool" for "still removed".

**Fix.** A scan follows a later pool only if that is the very next version, lists the backend as removed, or has no
endpoint at its index. Otherwise it aborts, and a blocking call starts again from the new record.

**Failed attempt.** Comparing the index's address misses a backend that is added again.

**Test.** `LoadBalancerTest.DelayedScanSparesABackendThatWasAddedAgainAndDrained` fails without the fix. The
reviewer's script and its control exit with 0.

**Cost.** None.
