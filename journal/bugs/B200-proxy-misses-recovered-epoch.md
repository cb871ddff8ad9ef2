# B200: a UDP proxy never adopted the epoch of a recovery

**Found by** the independent tester of the clients.

**Symptom.** After `capsule recover` the proxy pinned nothing and logged 100 lines a second. A second proxy moved 94 of 200 flows.

**Cause.** It adopted its own epoch plus one, and a recovery skips about 1.8 billion.

**Fix.** It adopts the notice's epoch. Every other caller of `AdoptEpoch` passes that or the record's.

**Test.** `test_proxy_pins_flows_in_the_epoch_of_a_recovery` in `tests/faults/test_udp_proxy_flows.py` fails without the fix.

**Cost.** None.
