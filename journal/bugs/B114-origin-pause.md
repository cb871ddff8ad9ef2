# B114: a pause of the origin ended all reads without a switch

**Found by.** The independent tester of the services.

**Symptom.** After a 3.5 s pause every read failed, although the allocators were healthy.

**Cause.** The origin asked the allocator only while it still held the lease, because it could not tell afterwards
whether it had been replaced.

**Fix.** With the proof of [B123](B123-replaced-origin-resumes.md) it can, so it also renews a lease that has ended.

**Test.** `test_reads_without_a_switch_resume_after_a_pause_of_the_origin` in `tests/faults/test_cache_waits.py` was
an expected failure before. The reproduction script and its control exit with 0.

**Cost.** None. Reads still fail between the end of the pause and that renewal.
