# B196: a switch crash moved the open flows of a server that had recovered

**Found by.** The reviewer of B170's fix, which caused it.

**Symptom.** A server failed and recovered while its flows were idle. After a later switch crash, half of them moved.

**Cause.** The proxy renewed such a flow with a lookup. In a new epoch that pinned the flow to its hashed server, and
the proxy then followed that pin as another proxy's.

**Fix.** For an open flow with a usable server, the renewal and the lookup both offer that server. The switch keeps an
existing pin, and otherwise pins the offered server. A check for `kNew` would miss a retried lookup.

**Test.** `test_switch_crash_keeps_the_idle_flows_of_a_server_that_recovered` in
`tests/faults/test_udp_proxy_flows.py` fails without the fix. The reviewer's script and its control exit with 0.

**Cost.** None.
