# B124: a pool update marked an empty epoch complete

**Found by.** The independent tester of the data path, from a lead.

**Symptom.** If the handle adopted a new epoch just before the update's last capsule, every later restore did
nothing and every packet faulted.

**Cause.** That capsule went to whatever epoch the handle had adopted, and the epoch was compared only in its reply.

**Fix.** It is sent through a private handle of the update's epoch, which nobody can make adopt another. A lookup in
an empty pool now gets the same error as a packet.

**Test.** `LoadBalancerTest.UpdateThatSpansAnEpochLeavesTheNewOneRestorable` fails without the fix. The reproduction
script and its control exit with 0.

**Cost.** None.
