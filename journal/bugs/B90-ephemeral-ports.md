# B90: proxies took every ephemeral port and kept it

**Found by.** The independent tester of the proxies.

**Symptom.** After two proxies had served short flows, no program on their host could open a UDP socket.

**Cause.** Each flow drew one of 16,384 ports, and no port was ever closed.

**Fix.** A port is closed with its last flow. Flows are drawn from only as many ports as they need, but at least
4,096. No proxy keeps a port whose number is a multiple of 8, so any number of proxies leaves an eighth of the
range.

**Test.** `test_proxy_leaves_ephemeral_ports_free_and_closes_its_own` in `tests/faults/test_udp_proxy_flows.py`
fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** A socket is opened for most new flows of a lightly loaded proxy.
