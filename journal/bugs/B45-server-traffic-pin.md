# B45: a server's datagrams did not renew the pin

**Found by.** The independent tester of the proxies.

**Symptom.** A flow that only its server kept open changed its server at a restart of the proxy.

**Cause.** Only a client's datagram renewed a pin.

**Fix.** The scan for idle flows renews the pin of every flow that has had a datagram in either direction.

**Test.** `test_datagrams_of_the_server_keep_the_pin` in `tests/faults/test_udp_proxy_flows.py` fails on f9d3b18.
The reproduction script and its control exit with 0.

**Cost.** See [B91](B91-drained-server-new-flows.md).
