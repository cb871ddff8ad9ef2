# B371: added cells whose switches were off stopped the other tenants

**Found by** the independent tester of the operator's tools.

**Symptom.** With two such cells beside a healthy one, every tenant call failed, and a switch crash gave no `lost`. With one, lists timed out.

**Cause.** A cell's first election is a cold start, so it waited for half of its switches to confirm a ledger that had never had a write.

**Fix.** The allocator that raises the number of cells checks that another one is renewing the confirmed head of cell 0, and records that in the store.
Such a cell needs no switch for its first confirmation. It still acknowledges no change without them.

**Rejected.** Trusting every cell without records. Disks that were lost, or went back to before the cell was added, look the same.

**Test.** `test_added_cells_whose_switches_are_off_stop_no_tenant` failed without the fix, and the next test covers that case. The tester's script passes.

**Cost.** A cold start that adds cells takes 2 s longer. After any cold start the added cells wait for their switches like the others (B146, B176).
