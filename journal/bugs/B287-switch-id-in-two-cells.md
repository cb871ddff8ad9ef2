# B287: concurrent additions registered one switch ID in two cells

**Found by** the independent tester who checked request histories, in one of two runs. Three further runs all showed it.

**Symptom.** Two calls added switch 9 at once, to different cells and with different addresses. Both succeeded. So did two
with one address and different IDs.

**Cause.** Each call asked the other cells for their switches before either had stored its record.

**Fix.** A registration first adds a claim to one record of the store. It reads that record, asks the cells, and writes by
compare-and-swap, so it sees every conflicting registration either as a claim or in its cell. It removes the claim once its
cell has decided. A conflicting call waits 1 s for that, and then cancels the claimed request in its cell.

**Rejected.** A claim that expires by time: a paused allocator could still send its request afterwards.

**Test.** `tests/faults/test_concurrent_switch_additions.py`. The four cases of the first test failed without the fix.

**Cost.** With several cells, a registration takes two more reads and two more writes of the store. An allocator of release
0.2.0 makes no claim. One new key, which backups omit.
