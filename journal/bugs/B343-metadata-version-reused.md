# B343: a recovery reused metadata versions

**Found by** the independent tester of the operator's tools.

**Symptom.** A compare-and-set with a version from the lost writes overwrote an update that was acknowledged after the recovery.

**Cause.** The recovery raised epochs, revisions and versions, but not `metadata_version`.

**Fix.** It jumps to the wall clock in microseconds. That is below 2^53, so it fits a balancer's pool generation.

**Rejected.** A fixed jump: two restores of one backup would reach the same versions.

**Test.** `test_metadata_version_is_not_reused` in `tests/faults/test_recovery_stale_updates.py` failed without the fix. Another test
there checks that a running cache origin survives the jump.

**Cost.** A cache origin whose lease ends before the new epoch serves must call `Serve` again. The record of its
[replacement](B123-replaced-origin-resumes.md) may be among the lost writes.
