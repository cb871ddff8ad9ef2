# B288: the reported damage did not follow later comparisons

**Found by** the independent reviewer of B264's fix, which caused it. Each case showed in two of two runs.

**Symptom.** After a torn checksum file, an intact database stayed marked as damaged. The store stayed down when both other
disks were then emptied. Damage that was found at run time was still copied.

**Cause.** `Supervisor::CheckData` neither set nor cleared the flag. The checksum file was written without fsync, and nothing
showed that it was torn.

**Fix.** A failed comparison sets the flag, and a whole pass without a failure clears it. That alone leaves the store down if
the power loss that tears the file also takes the other disks, so the file has a digest, and a torn one covers no record.

**Test.** The first four tests of `tests/faults/test_stale_damage_flag.py`. All failed without the fix.

**Cost.** Two additive fields in the checksum file. A file without a digest is ignored until the next pass replaces it.

**Withdrawn.** 4acd51a is the last commit with this mechanism and its tests. A copy without a quorum now waits for the operator: see
[B264](B264-empty-member-copies-damaged-database.md).
