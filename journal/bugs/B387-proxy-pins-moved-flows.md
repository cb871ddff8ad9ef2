# B387: a proxy pinned flows that had left it

**Found by** the independent reviewer of the connectors. The background check of [B350](B350-returning-proxy-moves-flows-back.md) caused it.

**Symptom.** Flows moved to a second proxy while their server was removed. After the server was added again, the balancer cleared and
the second proxy paused, 32 of 90 open flows returned to that server.

**Cause.** A check that found a pin to another server left the flow unverified. The first proxy therefore repeated the check, which pins
an unpinned flow, until the flow was idle.

**Fix.** After such a check, the proxy renews nothing for the flow until its client's next datagram.

A clear before the first check still lets the first proxy pin the flow. The second then replaces that pin: see [B388](B388-crash-soon-after-proxy-pause.md).

**Test.** `test_proxy_does_not_pin_the_flows_that_have_left_it_after_a_clear` in `tests/faults/test_udp_proxy_agreement.py` fails without the fix.

**Cost.** None known.
