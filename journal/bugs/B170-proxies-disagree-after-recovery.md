# B170: two proxies with the same open flow disagreed

**Found by.** The reviewer of the services.

**Symptom.** One proxy moved a flow while its server was down. The other, which got no datagram of it meanwhile,
kept the old server.

**Cause.** A proxy looked a flow up again only if a datagram arrived while its server was down.

**Fix.** It does so if the server has been down since the flow's lookup, and follows a pin to another server. Until
then it does not replace the pin.

**Test.** `test_open_flow_follows_another_proxy_that_moved_it` in `tests/faults/test_udp_proxy_flows.py` fails
without the fix. The reviewer's script and its control exit with 0.

**Cost.** One lookup for each open flow of a server that recovers.
