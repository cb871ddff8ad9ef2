# B167: adding a cell could block loss notices

Found by the independent reviewer of the allocator's fixes. The fix of [B11](B11-added-cell.md) caused it.

**Symptom.** While a cell was being added, the one restarted allocator crashed. The other two had a quorum, but refused
every call and delivered no `lost`.

**Cause.** A replica that lacked a cell refused all calls, also those that involve only the cells that it knows.

**Fix.** It carries out gets, memory commands, updates and deletes in those cells, and the creates and resizes of tenants
without a quota. Its watches send a first list without `complete` and end after 0.25 s, so that the client gets the known
cells' notices and still finds a replica with every cell.

**Test.** `faults/test_replica_knowledge.py`, `test_replicas_that_lack_an_added_cell_still_report_losses`. It failed
without the fix.

**First case.** `added_cell_blocks_loss_notices` and its control pass.

**Cost.** While no running allocator has the new fleet file, each client lists its allocations about four times a second.
