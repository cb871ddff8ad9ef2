# B229: A drain just after a failover lost capsule counts

**Found** by the independent tester of the operator's tools, in the manual's rolling restart.

**Cause.** The leader stored a reported count only 5 s later, and the switch did not repeat it for the next leader before it stopped.

**Fix.** That of K12-usage-at-failover.md: counts are stored with the next transaction, and a switch repeats them in each new term.

**Test.** `test_drain_after_a_failover_keeps_the_usage`, which failed without the fix. The script `drain_after_failover_loses_usage` passes.
