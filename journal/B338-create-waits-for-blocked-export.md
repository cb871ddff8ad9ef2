# B338: a create waits for a blocked move between cells (open)

**Found by** the independent reviewer of B310's fix, which caused it.

**Symptom.** Two switches of different cells were cut apart during a move between them. A create in the source cell took 4.9 s,
although a third cell was empty.

**Cause.** `WaitForRelease` waits for an export even if the request can still try another cell.

**Not tried.** Skipping the wait in that case would bring back B310's refusals, unless the request returned to the first cell
afterwards. B310's fix stays, because the old bug refused requests without any fault.

**Test.** `tests/faults/test_silent_cell_delays_create.py` is the expected failure.
