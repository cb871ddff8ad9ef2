# B370: an added cell was handed to a replica that lacked it

**Found by** the independent tester of the operator's tools.

**Symptom.** Until the last allocator had restarted with the new fleet file, the added cell had over 20 elections in 10 s, and its resizes took up to 1.5 s.

**Cause.** A replica that sent no count of reachable switches for a cell was taken to reach as many as the leader, and so got its preferred cell.

**Fix.** A replica whose counts end before the cell is no candidate. One of 0.2.0 sends none and still is, so add cells after the upgrade.

**Test.** `test_added_cell_is_not_handed_to_a_replica_that_lacks_it` failed without the fix. The tester's script passes.

**Cost.** None.
