# B388: idle flows are not pinned after a crash soon after their proxy's pause (open)

**Found by** the independent reviewer of the connectors. The fix of [B350](B350-returning-proxy-moves-flows-back.md) caused it.

**Symptom.** The switch crashed 0.3 s after a pause of a proxy. Its idle open flows were not pinned in the new epoch, and a second proxy
gave them other servers. A crash 4 s later moved none.

**Cause.** After a pause, a proxy needs about 2 s to check which of its flows another proxy has moved. A crash erases the pins that show it.
An unchecked flow is then pinned only by its next datagram through that proxy.

**Rejected.** Pinning the unchecked flows: it would send moved flows back, as in B350. No fix was tried.

**Test.** `test_open_flows_are_pinned_in_an_epoch_that_starts_after_a_pause_of_their_proxy[0.3]` in
`tests/faults/test_udp_proxy_agreement.py` is an expected failure. So is `test_proxy_does_not_pin_the_flows_that_have_left_it_after_a_clear[0]`,
where a clear erases the pins before the check ([B387](B387-proxy-pins-moved-flows.md)).
