# K9: a create and its tenant's deletion both succeeded

Found by the developers, who had listed it as a limit.

**Symptom.** A create was acknowledged, and its allocation was then deleted with its tenant.

**Cause.** The deletion counted the allocations and then committed, and nothing ordered a create with those two steps.

**Fix.** The deletion marks the tenant's record, waits until no replica caches the unmarked one, counts in the cells,
and commits only if the mark is unchanged. Before it acknowledges a create, a replica removes such a mark, which makes
the deletion count again. A create that finds the tenant deleted gets `UNKNOWN`. A mark left by a crash blocks nothing.

**Failed attempts and rejected designs.** The first version refused every create whose tenant was gone, which broke the
repeat of an older create of the default tenant (`LateCopyTest`). The deletion now stores each cell's last allocation ID
at its count. A fence in each cell was rejected, because it needs a record of every deleted tenant for ever.

**Test.** `faults/test_replica_knowledge.py`, `test_create_and_deletion_of_its_tenant_never_both_succeed`.
`MultiCellTest.DeletesAnAllocationThatIsGrantedAfterItsTenantWasDeleted` required the wrong success, and now requires
`UNKNOWN`. It failed without the fix.

**First case.** `create_races_tenant_delete` and its control pass.

**Cost.** `DeleteTenant` takes 0.6 s instead of 0.3 s. Two new fields in the tenant record.
