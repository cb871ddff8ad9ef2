# B295: a growth outside the home cell was refused instead of waiting

**Found by** an independent tester, as refusals with "cannot move now". A reading of the code gave the triggers.

**Cause.** `MoveHome` refused a lost allocation at once. It also refused after one failed offer, whatever the queue timeout.

**Fix.** A lost allocation waits for its fencing, and then moves home without contents. A queued growth offers its allocation again
every 0.5 s. The home cell does not refuse an offer for memory that its changes in progress will free.

**Test.** `test_lost_allocation_outside_the_home_cell_can_grow` and `test_queued_growth_waits_until_the_home_cell_has_room_for_its_allocation`
in `tests/faults/test_allocations_in_other_cells.py` fail without the fix. The changes in progress have no test.

**Cost.** Each offer shows the allocation as `MOVING` for a moment. Until it has moved, the growth has no position in the home cell's queue.
