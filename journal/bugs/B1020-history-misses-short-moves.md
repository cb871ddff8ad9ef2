# B1020: the drain histories missed every move on a fast machine

**Found by** CI: `History.drain_faults` and `History.cells_drain_faults` failed with "no move started", after 92 and 246 drains.

**Cause.** The test was wrong. It aimed its faults at a move that the watch showed, and a watch may skip revisions. A drain starts its moves in a tick of the
leader, and the next tick, 10 ms later, publishes only each allocation's last revision. With an idle machine and a fast disk, every move has ended by then.
With the state on tmpfs and real-time priority, the watch showed 52 of 272 moves in one run, and 4 of 98 in another. On a loaded machine it shows about 97%.

**Fix.** `FaultInjector::WaitForMove` polls the leader's records every millisecond. The workloads, faults and checks are unchanged, and a fault now follows
the read of a move sooner, so it is more likely to hit that move.

**Test.** The same scenarios. They passed in the run in which the watch showed 4 moves. The outright failure was not reproduced here.
