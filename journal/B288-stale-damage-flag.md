# B288: the reported damage does not follow later comparisons (open)

**Found by** the independent reviewer of B264's fix, which caused it. Each case showed in two of two runs.

**Symptom.** After a torn checksum file, an intact database stayed marked as damaged. The store stayed down when both other
disks were then emptied. Damage that was found at run time was still copied.

**Cause.** `TakePassCompletion` has no caller, and `Supervisor::CheckData` neither sets nor clears the flag. No fix has been
tried. B264's fix stays, because serving damage is worse than waiting.

**Test.** `tests/faults/test_stale_damage_flag.py` is the expected failure of the first case.
