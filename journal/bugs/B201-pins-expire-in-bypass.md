# B201: active flows moved after a bypass that outlasted the idle timeout

**Found by** the independent tester of the clients.

**Symptom.** When a partition healed, 93 of 200 flows that had never been idle changed their backend.

**Cause.** Bypassed packets do not renew a pin in the switch.

**Fix.** For one idle timeout after a bypass, a packet whose known pin differs from its hash offers that backend. The switch
keeps an existing pin. It ignores the offer if its pool is later than the sender's, because that may have removed the backend.

**Not covered, from reading.** The pin has expired, and the first packet through the switch comes from another process, or
from one that lacks the latest pool.

**Test.** `test_active_flows_keep_their_backend_after_a_bypass_beyond_the_idle_timeout` in `tests/faults/test_balancer_bypass.py`
fails without the fix. `LoadBalancerTest.RestoredPinYieldsToALaterPool` covers the removal.

**Cost.** One more load for each packet. After a bypass, one idle timeout of lookups in the table of known pins.
