# B314: cache reads failed while most switches of a cell were silent

**Found by** the independent tester of the clients, as a lead. A fixer reproduced it.

**Symptom.** With two of three switches paused and the allocators up, reads failed from 5 s on, until the switches returned.

**Cause.** The origin renewed its lease at the allocators with an update, and a cell that lacks half of its switches acknowledges none.

**Fix.** The origin also reads the record. A read is linearizable, so it proves as well as an update that the origin was endpoint 0 when it began.
The lease counts from then.

**Test.** Both cases of `test_reads_continue_while_most_switches_are_paused` in `tests/faults/test_cache_lease.py` fail without the fix. The
other test there checks that the lease still ends.

**Cost.** One read at the allocators for each renewal there.
