# B365: a create ran twice while a cell was being added

**Found by** the developer who fixed [B364](B364-refusal-without-added-cell.md), by reading, and then shown on real processes.

**Symptom.** A tenant was created during the rolling restart that adds a cell, and got that cell as its home. Two copies of one
create, sent to a restarted and an outdated allocator, made two allocations. By reading, a rack group could also be split between
two cells.

**Cause.** The outdated replica took the home cell modulo its own number of cells. The copies therefore started in different
cells, and neither cell knew of the other's result.

**Fix.** The first cell follows from the store's number of cells. A replica that lacks it answers `UNAVAILABLE`. One that lacks the
tenant's current home cell does so for a create in a rack group, and starts no transfer of the home cell.

**Test.** `test_create_runs_once_if_the_added_cell_is_the_home_cell` in `tests/faults/test_added_cell_routes.py` failed without the fix.

**Cost.** Only restarted allocators carry out the creates of such a tenant.
