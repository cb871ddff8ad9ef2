# B230: a replica that could not command a switch got the cell back at a failover

Found by the independent reviewer of earlier fixes. A resize then took 27 s.

**Cause.** Only the return to the preferred replica took account of declined cells.

**Fix.** A replica that declines a cell ranks last as a successor, and passes the cell on if it wins an election.

**Test.** `test_allocator_that_cannot_command_a_switch_does_not_keep_the_cell_after_a_failover`, which failed without the fix.
