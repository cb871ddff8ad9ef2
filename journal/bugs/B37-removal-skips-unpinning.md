# B37: a removal returned without unpinning

**Found by.** The independent tester of the services.

**Symptom.** Beside another client's `SetPool`, `RemoveBackend` returned OK and the backend kept its flows.

**Cause.** The removal was only a list in the stored pool. The update read the latest record, whose pool no longer
listed it, and the second step then left the endpoint in place.

**Fix.** A balancer remembers the removals that it has stored until one of its updates has scanned for them, or a
later pool gives the backend a weight. `RemoveBackend` frees the index whenever the weight is still 0, scans again
if the list was replaced meanwhile, and starts over if the backend got a weight.

**Test.** `LoadBalancerTest.RemovalIsNotLostToAPoolThatIsStoredBeforeItsUpdate` fails without the fix. The
reproduction script and its control exit with 0.

**Cost.** A removal that races with another change can scan twice.
