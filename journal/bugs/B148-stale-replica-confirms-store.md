# B148: a replica that had been cut off confirmed an old store

**Found.** The independent tester of the operator's tools. The other two lost their disks while the switches were
silent, and the cell never halted.

**Cause.** A replica trusted the last renewal count that it had seen, however long ago.

**Fix.** That memory lasts 2 s from the last change of the head. A later election is a cold start.

That left a majority that acknowledges a change, loses its disks and serves again within the 2 s. Two rules cover it. After
every election, each switch is compared with the sequence from before the election, however late it answers. And a replica
makes its next election a cold start if most members have asked for its report, as a starting member does, since the last
commit that it saw. With an external etcd only the first rule applies.

**Test.** `RollbackTest.AReplicaThatWasCutOffVouchesForNoStore`, `...BrieflyConfirmsNoStore` and
`ARestartOfMostMembersOfTheStoreIsAColdStart`. Each failed without its fix.

**Cost.** After 2 s without a store, a cell resumes only once most of its voters answer. A new leader commands its
switches one commit later, or two if a switch is silent.
