# B426: open flows stayed dead after the proxy's address changed

**Symptom.** After the proxy's host got another address, new flows worked. Open ones never did again, and their clients' datagrams kept them from expiring.

**Cause.** A flow keeps its source IP, and the proxy ignored that the kernel refused it.

**Fix.** When a send fails and the source IP is no longer local, the flow gets another source address to the same server, and the datagram is sent again. That also covers one of several `--source` IPs.

**Rejected, from reading.** Ending the flow after any failed send: a brief loss of the route would change every flow's source port, and a flow without a pin could change its server.

**Test.** `test_open_flows_outlast_their_source_ip` in `tests/faults/balancer/test_udp_proxy_health.py`.
