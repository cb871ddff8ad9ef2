# B121: A stale `moved` redirected a handle to a dead switch

**Found** by an independent tester of the data path. The allocation had moved back, and without allocators nothing
repaired the route.

**Cause.** A redirect was not compared with the record, and silence did not undo one.

**Fix.** A redirect of an older version than the record's is ignored.

A first version also returned to the record's switch after eight missed probes. A reviewer showed that this stranded a
client without allocators once the source had stopped redirecting, so it was removed.

**Test.** `RefusalTest.RedirectThatIsOlderThanTheRecordIsIgnored`. It failed without the fix. The script `stale_moved_redirects_to_dead_switch` exits with 0, and so does its control.

**Cost.** None.
