# B148: a replica that had been cut off confirmed an old store

**Found.** The independent tester of the operator's tools. The other two lost their disks while the switches were
silent, and the cell never halted.

**Cause.** A replica trusted the last renewal count that it had seen, however long ago.

**Fix.** That memory lasts 2 s from the last change of the head. A later election is a cold start. Not covered: a
majority that acknowledges a change, loses its disks and serves again, all within those 2 s.

**Test.** `RollbackTest.AReplicaThatWasCutOffVouchesForNoStore`, which fails with the fix taken out. The tester's script
and its control exit with 0. `RollbackTest.AReplicaThatWasCutOffBrieflyConfirmsNoStore` is an expected failure for the
case that is not covered.

**Cost.** After 2 s without a store, a cell resumes only once half of its switches answer.
