# B12: a replica kept a deleted allocation

Found by the independent tester of the request history.

**Symptom.** After a 2 s partition, a replica's watches listed a deleted allocation for good, and `tenant delete` failed
there.

**Cause.** The allocation moved to another cell and was deleted while the replica did not hear that cell. The next list
of that cell was compared only with the allocations that the mirror attributed to it, and the source cell had published
nothing about the export.

**Fix.** A change batch names the allocations that the cell has exported. The mirror looks each up until another cell
has reported it or it is deleted.

**Test.** `faults/test_replica_knowledge.py`, `test_replica_learns_of_a_deletion_in_a_cell_that_it_did_not_hear`. It
failed without the fix.

**First case.** `replica_keeps_deleted_allocation` and its control pass.

**Cost.** One or two gets by each replica for each move between cells.
