# B309: a proxy bypassed by a pin that another had replaced

**Found by.** The independent tester of the clients.

**Symptom.** Flows left a drained server that failed. After its recovery, a second proxy sent them back to it in a pause of the switch.

**Cause.** Their new pins equaled the hash, so the first proxy requested no scan, and the second kept the scanned pins.

**Fix.** Every move away from a server of the pool needs the override mark of B243, whatever the hash selects. A renewal that creates a pin
against the hash sets it too. The [open cases of B243](B243-proxy-pins.md) apply here as well.

**Test.** `test_second_proxy_does_not_bypass_by_a_pin_that_a_failure_has_replaced` in `tests/faults/test_udp_proxy_flows.py`.

**Cost.** That of B243.
