# B370: an added cell was handed to a replica that lacked it

**Found by** the independent tester of the operator's tools.

**Symptom.** Until the last allocator had restarted with the new fleet file, the added cell had over 20 elections in 10 s, and its resizes took up to 1.5 s.

**Cause.** A replica that sent no count of reachable switches for a cell was taken to reach as many as the leader, and so got its preferred cell.

**Fix.** A replica whose counts end before the cell is no candidate. One of 0.2.0 sends none, so it gets no cell just to spread the load.

**Test.** `test_added_cell_is_not_handed_to_a_replica_that_lacks_it` failed without the fix. The tester's script passes.
`CellHostTest.SpreadsNoCellToAReplicaThatMayLackIt` covers 0.2.0.

**Cost.** During an upgrade, the upgraded allocators keep the cells that they have. One that stops can still name a successor of 0.2.0 that lacks
the cell, which costs one election timeout.
