# B301: a cell without switches stayed a home cell

**Found by** the independent tester of the operator's tools.

**Symptom.** After all racks of a cell were removed, every create of a tenant with a quota or in a rack group was refused if that
cell was its home. New tenants still got it as their home.

**Cause.** The home cell is the tenant's ID modulo the cell count, which cannot decrease, and it never changed.

**Fix.** The first request that needs such a cell transfers the role. The old cell
gives it up in its ledger before the tenant's record names the next, so a delayed request gets no memory there once it has a switch
again. A move to the home cell no longer takes a member of a rack group out of its cell, because its home cell may be outdated.

**Rejected designs.** Skipping empty cells at a tenant's creation would not help existing tenants. Replacing `home_cell` would let a
repeated create run again in the new cell. A transfer at the removal of the last switch would move every tenant when an operator
only replaces that switch.

**Test.** All of `tests/faults/test_empty_home_cell.py` fails without the fix; the first test is the tester's case. `HomeCellTest`
covers the delayed request and an allocator of release 0.2.0.

**Cost.** Seven additive fields. The request that causes a transfer takes 0.3 s longer. Afterwards the tenant's confined creates take
one more commit, and its quota is counted in all cells.

**Limit.** A forced removal can leave a lost member of a rack group in the empty cell. The transfer waits until that is deleted, since
the member would otherwise return apart from its group. A create that is already queued when the last switch is removed starts no transfer,
and one without a quota or a rack group still uses the queue of the empty cell. Both expire at their timeout.
The last four tests of that file are the expected failures of these and of the limits of [B383](B383-home-cell-does-not-return.md).

**Timing.** `test_create_that_was_queued_before_its_home_cell_was_emptied_gets_another_cell` passed once on a host with about 30% steal, which
failed CI. The bug therefore does not always show, and that expected failure now tolerates a pass. The interleaving was not identified.
