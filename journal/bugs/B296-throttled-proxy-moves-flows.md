# B296: a throttled proxy moved pinned flows

**Found by.** The independent tester of the clients.

**Symptom.** After a restart at a low rate limit, flows that were pinned to a drained server went to another one for good.

**Cause.** A lookup that was throttled for 100 ms followed the hash, and the renewal then overwrote the pin.

**Fix.** Such a flow is treated as in a silence of the switch: unless its server is certain, it waits and repeats the lookup.

**Test.** `test_proxy_does_not_guess_the_server_of_a_throttled_lookup` in `tests/faults/test_udp_proxy_flows.py`.

**Cost.** At the rate limit a new flow can wait for 3 s, and then loses its queued datagrams.
