# B400: a tenant exceeded its quota during an upgrade

**Found by** the independent tester of the operator's tools. The fix of K18 caused it.

**Symptom.** A tenant held 700,000 words with a quota of 500,000.

**Cause.** An upgraded leader moved an allocation out of its full home cell. A front end of 0.2.0 does not look for the words of such a tenant in other cells.

**Fix.** The allocation stays in its cell until every allocator is known to be upgraded, and the blocked drain or placement says so.

**Test.** `MixedReleaseTest.AQuotaKeepsAnAllocationInItsCell` fails without the fix. The tester's script passes.

**Cost.** Such a drain waits during the upgrade, as in 0.2.0. It also waits after a restart of all allocators until each has been heard.
