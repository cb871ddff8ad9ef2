# B334: an outdated open flow replaced another proxy's pin

**Found by.** The independent reviewer of the fix for [B309](B309-proxy-bypasses-by-replaced-pin.md).

**Symptom.** A second proxy moved flows off a failed server. After its recovery, the first proxy sent them back in a pause of the switch, and pinned them there.

**Cause.** An unanswered lookup kept any open flow whose server was usable, even if that server had been down since the flow's last lookup.

**Fix.** Such a flow waits for the switch, unless its pin is certainly that server.

**Test.** `test_open_flow_does_not_return_to_a_recovered_server_in_a_silence` in `tests/faults/test_udp_proxy_failover.py`.

**Cost.** That flow waits during the first 2.5 s of a silence or a crash. It then keeps its server, which is a case of [B243](B243-proxy-pins.md).
