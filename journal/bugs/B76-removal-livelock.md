# B76: concurrent removals aborted each other

**Found by.** The independent tester of the services.

**Symptom.** Two removals from a large balancer ran for 10 s and failed.

**Cause.** Any later pool aborted a scan, and the caller then stored its pool again, which aborted the other's scan.

**Fix.** A scan that meets a later pool waits for that record and continues where it was, unless the backend has a
weight again. A retry of the update no longer stores the pool again.

**Test.** `test_concurrent_removals_from_a_large_balancer_succeed` in `tests/faults/test_balancer_changes.py` and
`LoadBalancerTest.RemovalContinuesAfterALaterPoolUnlessThatAddsTheBackend` fail without the fix. The reproduction
script and its control exit with 0.

**Cost.** None.
