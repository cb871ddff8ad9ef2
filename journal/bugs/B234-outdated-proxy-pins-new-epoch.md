# B234: after a switch crash, an outdated proxy moved another proxy's open flows

**Found by** the independent reviewer of earlier fixes. It is another case of [B196](B196-proxy-follows-own-pin.md).

**Symptom.** After two server outages and a crash, about half of the second proxy's flows left a healthy server.

**Cause.** Both proxies pinned their idle entries in the new epoch, and the first won, however old its entry was.

**Fix.** An entry whose server has been down since its lookup is not pinned in a new epoch until the flow sends through that proxy.

**Test.** `test_switch_crash_does_not_revive_the_entries_of_an_outdated_proxy` in `tests/faults/test_udp_proxy_flows.py`.

**Cost.** Such a flow had no pin while it stayed idle. Since [B388](B388-crash-soon-after-proxy-pause.md) it is pinned, and a newer entry replaces that pin.
