# B765, B766, B775, B715: links were charged to nobody

**Found** by a tester of tenants on other hosts. One ticket kept 16,000 links, which cut the switch off from its allocator (B765). Heartbeats on 32 links took 80% of a neighbor's rate (B766).
Connections without a token displaced another host's relay (B775), and took 76% of the switch's core (B715).

**Cause.** A link stayed proven after its lane had left. Receives had no limit, and each turn, secret and challenge scanned all links. The oldest unproven link was displaced, whatever its source.

**Fix.** `LinkTable` counts each link against a lane or its source, gives work without frames a budget, and scans no idle link. Secrets and challenges meet in a hash table. Lanes and links leave
descriptors to the control plane. See [link-budgets.md](../link-budgets.md).

**Tests.** The first four of `tests/faults/lanes/test_link_limits.py` fail without the fix.

**Cost.** One source IP opens at most 500 connections a second to a switch, after a burst of 2,000. Each new lane through an agent takes one. The first output of an idle link needs a doorbell.
