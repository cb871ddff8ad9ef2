# B280: an allocation that had passed through nine cells was unreachable

**Found by** the independent tester who checks recorded histories. Its calls timed out, and no tenant could start a watch.

**Cause.** Each cell that an allocation leaves forwards to the next. Two cells can point at each other during a move, so
the router started again at the creating cell after eight hops. It never reached the end of a longer chain.

**Fix.** Only hops from a cell that has already forwarded the call count toward that limit.

**Test.** `test_allocation_is_reachable_after_moving_through_every_cell` in `tests/faults/test_allocations_in_other_cells.py`.

**Cost.** A forwarded call keeps a set of cells. Chains are not shortened, so a call still visits every cell of its chain.
