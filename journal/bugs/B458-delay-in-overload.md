# B458: admitted capsules wait for seconds in overload

**Open.** The target is a p99 of 3 ms for admitted capsules at twice a switch's capacity.

**Seen** with `tenants.toml` on an idle 32-vCPU machine, one run each, just after lanes replaced the rings. At 19.2 M/s on 8 switch cores, the p99 was 881 ms, of which 10 ms were the generator's lag,
against 25 ms for release 0.2.1. At 21.6 and 28.8 M/s it was 4.0 and 2.9 s, of which 1 s was lag, and at the latter 0.09% of the answers timed out. No answer was wrong.
`switch_residence_p99_us` cannot locate the delay: for a backlogged lane it is only an estimate from the backlog's duration.

**Leads.** [Credits](../credits.md) recognize congestion only after 30 ms, and use a flow's minimum round trip. A lane holds 8,192 small frames, where a ring
held two datagrams, so the queue may have moved into the switch.
