# B241: one fast reply serialized a Python batch

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** A batch of 150 requests took 35 s instead of 0.3 s.

**Cause.** Any latency well above the batch's minimum counted as queueing, even with one pending capsule.

**Fix.** The latency of a capsule that was pending alone becomes the base for that comparison.

**Test.** `test_one_fast_reply_does_not_serialize_a_batch`.

**Cost and limits.** The window still shrinks once, so the reviewer's batch takes 2.4 s.
