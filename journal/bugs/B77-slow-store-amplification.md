# B77: each retry of a read read the store again

**Found by.** The independent tester of the services.

**Symptom.** With a store that takes 0.3 s, 14 of 15 sequential reads timed out.

**Cause.** A channel executes an idempotent capsule anew while its endpoint is silent. Each attempt was a new read
for the origin, so its backlog grew without bound.

**Fix.** The origin keeps the answer of a store read that took over 0.1 ms, by client and capsule, and repeats it
for further attempts. That is linearizable, because the store was read while the capsule was pending. It also sends
such an answer at once instead of after the batch.

**Rejected.** Fewer attempts would delay the recovery from an origin's restart.

**Test.** `test_slow_store_is_read_once_for_each_read` in `tests/faults/test_cache_origin.py` fails on f9d3b18 on
both transports. The reproduction script and its control exit with 0.

**Cost.** Two clock readings for each miss, and up to 8,192 answers in memory.
