# B327: a failed server and a silent switch stopped a proxy's flows

**Found by.** The independent reviewer of the fix for [B243](B243-proxy-pins.md).

**Symptom.** In a silence without a loss, a failed server's flows never moved, and most new flows were dropped.

**Cause.** The override mark discarded all that a process knew about the pins, and stopped its scans. No flow was certain while a server was down.

**Fix.** The history keeps that knowledge, scans under the mark, and notes separately that overrides may exist. While a server is down, a proxy
ignores the overrides, unless the result is a server that has recovered. After 2.5 s of silence it ignores them in every case, and moves
the open flows of a failed server. With one usable server, no flow waits for its pin. Senders of the library still wait.

**Test.** The cases `silence` of `test_flows_leave_a_failed_server`, and `test_new_flows_are_served_after_a_server_recovers_in_a_silence`, in
`tests/faults/test_udp_proxy_failover.py`.

**Cost.** Proxies can disagree in a long silence, or if their health checks do. B243 lists these cases.
