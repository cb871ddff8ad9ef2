# B1211: a new leader consolidated before it knew any load

**Found by** an independent tester of the control plane. After a failover, consolidation moved an allocation of 4 million capsules/s from a spare to the fullest switch.

**Cause.** Followers have no traffic samples, and an unknown load counts as 0.

**Fix.** After the first term, a move waits until the rates of both its switches are known, which takes two reports.

**Test.** `ConsolidatorTest.ANewLeaderMovesNothingBeforeItKnowsTheLoads`, and the tester's script.

**Cost.** Consolidation pauses for up to 2 s after a failover. A large request without a queue timeout that needs a spare emptied can be refused in that time.
