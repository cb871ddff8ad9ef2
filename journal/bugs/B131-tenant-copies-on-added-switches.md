# B131: added switches got no tenant changes

**Found.** The independent tester of the operator's tools. After every switch had been replaced, a recovery repeated no
tenant change.

**Cause.** The copies went to the fleet file's switches as of the allocator's start.

**Fix.** They go to registered switches that are up. A recovery reads the registered switches and those of the fleet
file.

**Test.** `test_recovery_repeats_tenant_changes_after_every_switch_was_replaced` in
`tests/faults/test_store_recovery.py`, which fails on f9d3b18. The tester's script and its control exit with 0.

**Cost.** A tenant change reads every cell's status, which concurrent changes share. A cell without a leader adds 0.6 s.
