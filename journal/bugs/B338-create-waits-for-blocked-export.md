# B338: a create waited for a blocked move between cells

**Found by** the independent reviewer of B310's fix, which caused it.

**Symptom.** Two switches of different cells were cut apart during a move between them. A create in the source cell took 4.9 s,
although a third cell was empty.

**Cause.** `WaitForRelease` waited for a move even if the request could still try another cell.

**Fix.** Such a create waits only 100 ms, and its stored refusal says that it has skipped the rest. If every other cell refuses too, a
second round asks them all again, with the full wait. Its test showed that the destination cell of a failed move still refused
the create, because it releases its blocks up to 100 ms after the source cell has ended the move. A cancelled import now counts as leaving.

**Rejected designs.** Only skipping the wait would bring back B310's refusals. Returning to the first cell alone would miss the memory
that a failed move frees in its destination cell.

**Test.** `tests/faults/test_silent_cell_delays_create.py` fails without the fix. `BlockedMoveTest` also covers the second round,
after a move that succeeds and one that fails.

**Cost.** One additive field, and a second stored refusal in each cell for such a create. While an allocator may run release 0.2.0,
whose front end knows no second round, the create waits as before. A growth still waits in its own cell first.
