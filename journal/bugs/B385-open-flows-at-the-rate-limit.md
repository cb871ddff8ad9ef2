# B385: A proxy drops datagrams of open flows at the tenant's rate limit

**Found by** the independent reviewer of [B350](B350-returning-proxy-moves-flows-back.md), whose fix causes it.

**Symptom.** A proxy is paused for 1.2 s while a server or the allocators are down. At `--max-rate 200`, 280 of 900 open flows
then lose their next datagram.

**Cause.** After the pause each open flow needs a lookup, because another proxy may have moved it. A lookup that is throttled for 3 s
drops the datagrams that wait for it.

**Rejected, not built.** Sending them to the flow's last server: the proxy would then overwrite the other proxy's pin, which is B350 again.
A dropped datagram is the smaller fault, so B350's fix stays.

**Test.** `test_open_flows_need_no_packet_rate_while_the_allocators_are_down` in `tests/faults/test_udp_proxy_agreement.py` is an expected failure.

**Fix.** [Only the switch decides](U1-switch-decides-flows.md) now. An offer cannot overwrite a pin, so an open flow carries on when its lookup is throttled. The test passes.
