# B1003: the simulator reported a disturbed bystander after a restore

**Found by** a sweep of seeds. A second sweep of 48 reproduced the report with seed 13000080.

**Cause.** The check was wrong. A recovery sends its losses in no batch: the digest makes each replica list the allocations. The workload's watcher only read batches. For a restored allocation that
fitted nowhere, it kept the switch and the epoch from before the restore, and so took the silence for a disturbance. The first report, of seed 13000468, no longer repeats, so that it had this cause is inferred.

**Fix.** That watcher applies the list after a restore. `MirrorChecker` already checks that a replica makes that list.

**Test.** `SimulationReplayTest.RestoresAnAllocationThatFitsNowhere`.

**Also.** With seed 13000340 the check of elastic sizes expected a shrink on a switch whose drain was blocked. [The manual](../../docs/elastic.md#reclaim) says that such an allocation keeps its size, so the check now allows that.
