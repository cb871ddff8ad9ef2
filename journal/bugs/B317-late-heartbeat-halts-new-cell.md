# B317: a late heartbeat halted a switch's new cell

**Found by** the independent tester of the operator's tools. A drained switch was paused for a moment while it was moved to another cell. That cell
halted with "the store has lost writes".

**Cause.** A replica passes a switch's message to the cell that last sent to its address. The answer to the old cell's probe carried the old cell's
sequence, which was ahead of the new one's. Only reports were checked for their cell.

**Fix.** A cell drops heartbeats and exit reports that echo another cell's probe. A switch's other messages name an incarnation or a call, or only ask for a probe.

**Test.** `PartitionTest.AnAnswerToTheProbeOfAnotherCellChangesNothing` failed without the fix. The tester's script passes.

**Cost.** None.
