# B10: a restarted replica missed an allocation between cells

Found by the independent tester of the request history.

**Symptom.** A complete watch list lacked a serving allocation, and `tenant delete` succeeded and destroyed it.

**Cause.** Neither cell lists an allocation whose move is committed at the source only. The mirror ignored the forwarded
IDs of a list, and the deletion trusted the mirror.

**Fix.** The mirror looks up every forwarded ID that no cell has reported, and a watch waits for those lookups. If the
source has committed a move that the destination still imports, the lookup returns the source's description. A tenant's
deletion now counts in the cells and not in the mirror.

**Failed attempts and rejected designs.** The first version of the test held up the copy with a packet filter, and never
reached the state between the cells. It now pauses the source cell's switches.

**Test.** `faults/test_replica_knowledge.py`, `test_restarted_replica_knows_an_allocation_between_cells`. It failed
without the fix.

**First case.** `restarted_replica_misses_allocation_between_cells` and its control pass.

**Cost.** New optional fields between replicas. A starting replica makes one get for each such allocation.
