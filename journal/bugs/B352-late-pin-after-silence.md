# B352: a flow that opened in a silence was pinned late

**Found by** the independent reviewer of the connectors.

**Symptom.** A server was added 0.5 s after a silence. A second proxy then pinned 31 of the 90 flows that the first had opened in it to other servers.

**Cause.** Only a flow's next datagram or the sweep for idle flows pinned it, up to 2 s after the switch answered.

**Fix.** The proxy lists the flows that it opens without the switch, and pins them once that is ready, 25,600 a second at most.

**Test.** `test_flow_that_opened_in_a_silence_is_pinned_when_the_switch_answers` in `tests/faults/test_udp_proxy_agreement.py` fails without the fix.

**Cost.** 12 bytes for each such flow until then.
