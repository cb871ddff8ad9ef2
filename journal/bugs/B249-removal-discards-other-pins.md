# B249: a removal discarded the known pins of other backends

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** After a bypass beyond the idle timeout and the removal of another backend, active flows moved.

**Cause.** The scan after a removal invalidated every known pin, so none was restored.

**Fix.** It invalidates only those to the removed indexes.

**Test.** `PinHistoryTest.ScanAfterARemovalKeepsTheKnownPinsOfOtherBackends`, which fails with the fix reverted.

**Cost and limits.** 32 KiB for each process, and one more load for each compared entry. The speed was not measured.
