# B267: The destination of a move served an epoch that was declared lost

**Found** by the independent reviewer of the switch's fixes. Writes of the lost epoch were acknowledged for all 15 s of a run.

**Cause.** B215's fix declares the loss of a failed source without the destination's report. Only a command over TCP stopped a
destination that had activated.

**Fix.** Once the loss is committed, the leader sends the destination an `EpochRevocation` datagram every 100 ms, even in another
cell. The ledger drives this, so a new leader continues it. The destination cancels the move, or answers `busy` if it has activated.

A first fix discarded the contents and reported a cancellation. Another cell then no longer took the new epoch over, and held
the blocks for 0.67 s, which failed a case of `MoveTest`.

Listing activated moves in heartbeats was considered. It misses an activation after the declaration, and cells whose leaders
cannot reach each other.

**Test.** `test_destination_without_commands_stops_serving_a_lost_epoch` failed without the fix, within a cell and between two.
The reviewer's script passes.

**Cost.** A new message. A switch of 0.2.0 rejects it with a warning, and behaves as before.

**Between cells (U5).** A destination in another cell kept serving if neither the source cell's leader's datagrams nor
commands for the new epoch reached it. The source cell no longer declares that loss after 0.5 s, as it did up to 4acd51a. It waits for the other cell's report,
and commits the move with its contents if the destination has activated. The loss notice is late if that cell cannot report.
`MoveTest.ADestinationThatSendsNoReportServesNoLostEpoch` drops the datagrams.
