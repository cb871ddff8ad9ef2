# B11: replicas answered without an added cell

Found by the independent tester of the operator's tools.

**Symptom.** During the rolling restart that adds a cell, lists omitted its allocations, and `tenant delete` destroyed
them.

**Cause.** A replica read the number of cells only at its start.

**Fix.** The lease of the tenant cache now covers the store's cell count. A replica with several cells replaces the
tenant version key and waits out the lease before it starts them. A replica that lacks a cell answers every call that
needs it with `UNAVAILABLE` and the reason, checked again before each answer, and reports it as a store problem.

**Test.** `faults/test_replica_knowledge.py`, `test_replica_that_lacks_an_added_cell_omits_nothing`. It failed without
the fix.

**First case.** `tenant_delete_ignores_added_cell` and its control pass.

**Cost.** While a cell is being added, only the restarted allocators answer lists, moves and the operator's calls. The
first version refused every call there, which was [B167](B167-added-cell-blocks-notices.md). An allocator of a fleet
with several cells starts 0.28 s later. Each tenant change costs every replica one more read. Allocators of 0.2.0 lack
the check, so upgrade before adding a cell.
