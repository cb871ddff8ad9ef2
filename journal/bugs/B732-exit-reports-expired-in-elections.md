# B732: exit reports expired while no leader could commit them

**Found by** the independent tester of the ledger. This is the part of B732 that concerns exit reports.

**Symptom.** Most switches exited, and three leaders in turn were deposed. The monitors gave up after 3 s, so the next leader saw only a silent majority,
and no loss notice ever came.

**Cause.** Only a leader handled an exit, and forgot it with its term. A supervisor gives up even sooner, after 1 s.

**Fix.** Every replica keeps each exit in `HeldReports` until its copy of the ledger shows the commit, and gives it to its own next term. A monitor names the ended
incarnation. A supervisor does not know it, so the replica sends it a probe with a random counter: the answer proves the end of the incarnation that the ledger had before.
Keeping an exit for longer would be unsafe, because a restored ledger can have that incarnation again while a later one serves.

**Test.** `HeldExitReportTest`, for both kinds of report and for a replayed one.

**Cost.** One probe from each replica for each start or exit of a switch. After the store has stalled for over 2 s, the leader still waits for half of the switches (B176).
