# B378: a switch whose lease ends during a halt needs half of its peers (open)

**Found by** the independent reviewer of B346's fix, which caused it.

**Symptom.** During a halt four of eight switches crashed, and the allocators were then down for 1.5 s. A healthy switch did not resume.

**Cause.** A halted leader revives no lease, because its ledger may lack a loss.

**Why it stays.** Suppose instead that the same four survivors were cut off and declared lost, and that the other four crashed before the store
was restored. The leader has the same ledger, and hears the same four switches without a lease. A grant would then let a lost epoch acknowledge writes,
which is B346. The pause loses nothing, and ends when the halt does.

**Test.** `HalfOfAHaltedCellResumesAfterAnOutageOfTheAllocators` is the expected failure.
