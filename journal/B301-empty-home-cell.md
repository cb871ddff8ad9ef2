# B301: a cell without switches stays a home cell (open)

**Found by** the independent tester of the operator's tools.

**Symptom.** After all racks of a cell were removed, every create of a tenant with a quota was refused if that cell was its
home. New tenants still got it as their home.

**Cause.** The home cell is the tenant's ID modulo the cell count, which cannot decrease, and it never changes.

**Not tried.** Skipping empty cells would make a tenant's creation depend on each cell's leader, and would not help existing
tenants. Those need a transfer of the home cell, on which the count of a fleet-wide quota rests.

**Test.** `test_new_tenant_with_a_quota_allocates_after_a_cell_was_emptied` in `tests/faults/test_fleet_layout_changes.py` is
the expected failure.
