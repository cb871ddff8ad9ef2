# B35: a flush at a Unix time followed the front end's clock

**Found by.** The independent tester of the proxies.

**Symptom.** With the origin's clock 20 s ahead, flushed items were served.

**Cause.** `Session::FinishBatch` subtracted its own wall clock from the command's time.

**Fix.** That of [B34](B34-forgotten-delayed-flush.md): the remaining delay comes from the origin.

**Test.** `test_flush_at_a_unix_time_follows_the_clock_of_the_origin` in `tests/faults/test_memcached_coherence.py`
fails on f9d3b18 with either sign of the offset. The reproduction script and its control exit with 0.

**Cost.** None beyond that of B34.
