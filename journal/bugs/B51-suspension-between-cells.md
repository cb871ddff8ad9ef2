# B51: a suspension missed an allocation between cells

Found by the independent tester of the request history.

**Symptom.** The destination switch of an unfinished move went on executing capsules.

**Cause.** The policy was applied only to records that the cell owned.

**Fix.** It is applied to records that are being imported too, and whenever a record is stored, which covers an offer
that predates the update.

**Test.** `PolicyTest.ASuspensionReachesAnAllocationBetweenCells`. It failed without the fix.

**First case.** `suspension_misses_allocation_between_cells` and its control pass.

**Cost.** None.
