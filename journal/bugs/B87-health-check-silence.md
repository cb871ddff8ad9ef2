# B87: the default health check took silence for a pass

**Found by.** The independent tester of the proxies.

**Symptom.** A powered-off server, the second closed port of a host, and a server without a route were never marked
down.

**Cause.** Every interval without an error reset the count of failures. But a dead host is reported only every 3 s,
a host sends one ICMP error a second, always for the first check, and an error of `sendmsg` was ignored.

**Fix.** A refused send fails the check. Silence counts only 3.5 s after the server's last error, and only if no
error for the same host can have taken its place. Servers whose checks did not count are checked first. Another
sender on the proxy's host can also take the errors, so the wait doubles after each false recovery; that case has no
test.

**Test.** `test_server_on_an_unreachable_host_stays_down` and
`test_closed_ports_of_one_host_stay_down_until_they_open` in `tests/faults/test_udp_proxy_health.py` fail on
f9d3b18. The three reproduction scripts and their controls exit with 0.

**Cost.** A server on another host recovers about 4 s later.
