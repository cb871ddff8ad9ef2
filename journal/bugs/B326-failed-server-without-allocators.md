# B326: without the allocators, a proxy never left a failed server

**Found by.** The independent reviewer of the fix for [B243](B243-proxy-pins.md).

**Symptom.** Without a quorum, or after a rotation of the tenant's credential, a failed server's flows got no answer, although the switch was healthy.

**Cause.** Each move waited for a read that showed the override mark.

**Fix.** Once the mark has been unconfirmed for 0.5 s, flows move without it. The proxy keeps trying to store it.

**Rejected, from reading.** Moving the flow but keeping its pin until the mark is stored: other proxies would then disagree even while the switch answers.

**Test.** The cases `no_quorum` and `rotation` of `test_flows_leave_a_failed_server` in `tests/faults/test_udp_proxy_failover.py`.

**Cost.** A proxy that still reaches the allocators can miss those pins in a silence, which is a case of B243.
