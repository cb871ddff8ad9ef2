# B349: a proxy rehashed pinned flows after a second change

**Found by** the independent reviewer of the connectors.

**Symptom.** A server was down, and one proxy had pinned its flows to the others. A server was then added or drained, or failed too. In a
silence of 0.6 s a second proxy moved up to 32 of 200 of those flows. It also missed pins that had been restored in a new epoch.

**Cause.** While a server was down, a proxy took that for the only reason of the override mark, and assumed that the other proxies had
hashed over its own present set of servers. [B327](B327-failed-server-in-a-silence.md) had added that assumption, and B337 was its first exception.

**Fix.** The assumption is gone. Under the mark, a flow that is not open always waits during the first 2.5 s of a silence.

**Rejected.** Keeping each slot's servers since the failure: it does not cover restored pins, or what another proxy saw.

**Test.** `test_flows_of_a_failed_server_keep_their_pin_after_a_change_of_the_pool` in `tests/faults/test_udp_proxy_agreement.py` fails without the fix.

**Cost.** While a server is down, new flows wait up to 2.5 s for a silent switch or its replacement.
