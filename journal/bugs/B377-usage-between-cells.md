# B377: usage omitted an allocation that was between two cells

**Found by** the independent tester of the operator's tools. It was the cost of the fix of [B284](B284-move-billed-twice.md).

**Symptom.** An allocation that moved between cells continually was billed 9.0 s of 10.1 s, and `tenant show` reported 0 words in
10 to 16% of the reads. The gap lasted longer while the two cells' leaders could not reach each other.

**Cause.** The source cell stopped billing when it committed the move, and the destination cell started when it learned of that. The
cells are also not read at one instant.

**Fix.** The source stores the time of its commit on the shared steady clock, and the destination bills from that time. A usage call
passes any commit that is unconfirmed after 100 ms on to the destination, so the total also rises while the leaders are cut off from
each other. A recovery replaces the stored time. The word count comes from the replica's mirror, which has each allocation once.

**Rejected.** Billing in the source until the destination confirms bills twice. Sending the time since the commit leaves the message's
delay unbilled, and TCP can hold a message for a whole partition. Adding the missing time in the front end, without storing it, lets
a total decrease when the confirmation falls between the answers of the two cells.

**Test.** `UsageTest.BillsTheWholeTimeOfMovesBetweenCells`, the test after it, and the last two of `tests/faults/test_moves_between_cells.py`
fail without the fix. `RecoveryTest.BillsNoTimeSinceABackupThatHasAnUnconfirmedExport` fails if a recovery keeps the time.

**Cost.** Three additive fields. With several cells, `tenant show` takes two more rounds of reads. A move is billed with the offset between two
replicas' steady clocks, which is one message delay while they exchange heartbeats. A move that a leader of 0.2.0 commits keeps the gap.
