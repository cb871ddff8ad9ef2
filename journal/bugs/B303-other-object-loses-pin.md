# B303: another object did not restore a pin after a bypass

**Found by.** The independent tester of the clients.

**Symptom.** One `LoadBalancer` kept a flow alive through a bypass beyond the idle timeout. Its next packet came from another object, and got a new backend.

**Cause.** The time of the last bypass belonged to the object, although the known pins were shared.

**Fix.** The objects share that time too.

**Test.** `test_active_flows_keep_their_backend_after_a_bypass_beyond_the_idle_timeout` in `tests/faults/test_balancer_bypass.py`, with a change of the object.

**Cost.** None.
