# B469: `switches-1000.toml` collapses on one machine

**Open, and not diagnosed.** One run just after lanes, the one ledger and the front-end threads were merged, on a 32-vCPU machine that also ran a few tests.

No answer was wrong in 10.2 M. But only 276 of 2,000 changes/s completed, the resize median was 37 s, 703 joins failed with "no allocator has answered", and the
benchmark recorded 74 violations. The first were loss notices 7 to 27 s after a rack's crash. The failover took 0.92 s.

Three later runs of 10 s without faults, on an idle machine, completed 2,000 changes/s at a resize p99 of 0.50 to 0.88 s with no violation.

**Leads.** The three allocators used 1.3 cores together, while the generator's five workers were 98% busy and offered 60% of the capsules from the first second. So the backlog may be
in the generator, or in its one control client, which now watches on every allocator. Compare with release 0.2.1, whose resize p99 was 9.7 s, and profile the client's RPC thread.
