# B458: admitted capsules wait for seconds in overload

**Open.** The target is a p99 of 3 ms for admitted capsules at twice a switch's capacity.

**Seen** with `tenants.toml` on an idle 32-vCPU machine, one run each, just after lanes replaced the rings. At 19.2 M/s on 8 switch cores, the p99 inside the switches was 235 ms
against 2.6 ms for release 0.2.1. At 21.6 and 28.8 M/s it was 1.3 and 1.6 s, and at the latter 0.09% of the answers timed out. No answer was wrong.
With 12 switch cores it was 1.3 ms, because the tenants' cores then saturate first.

**Leads.** [Credits](../credits.md) recognize congestion only after 30 ms, and use a flow's minimum round trip. A lane holds 8,192 small frames, where a ring
held two datagrams, so the queue has moved into the switch.
