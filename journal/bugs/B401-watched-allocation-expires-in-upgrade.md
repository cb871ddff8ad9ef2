# B401: a watched lost allocation expired during an upgrade

**Found by** the independent tester of the operator's tools. The fix of B97 caused it.

**Symptom.** With one allocator of 0.2.0 left, the TTL deleted lost allocations whose clients of 0.2.0 watched them and kept sending capsules.

**Cause.** Only an upgraded front end renews the allocations that are watched through it.

**Fix.** An allocation without a switch expires only once every allocator is known to be upgraded.

**Test.** `MixedReleaseTest.ALostAllocationExpiresOnlyWithoutAnOldFrontEnd` fails without the fix. The tester's script passes.

**Cost.** None expires during the upgrade, as in 0.2.0, or after a restart of all allocators until each has been heard.
