# B91: a drained server got new flows

**Found by.** The independent tester of the proxies.

**Symptom.** Clients whose flows had ended returned to the drained server.

**Cause.** A pin lasted for twice the idle timeout, so that one renewal in each timeout was enough.

**Fix.** A renewal carries the flow's remaining lifetime, so the pin ends with the flow.

**Test.** `test_client_whose_flow_has_ended_does_not_return_to_a_drained_server` in
`tests/faults/test_udp_proxy_flows.py` fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** An active flow costs ten capsules in each idle timeout instead of one. If a proxy stops, a pin can end up
to a fifth of the timeout early.
