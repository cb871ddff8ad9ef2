# B381: a handover waited 5 s for the allocators

**Found by** the independent reviewer of B358's fix, which caused it.

**Symptom.** With the allocators down, `Serve` took 5.3 s after an origin of release 0.2.0 or without a `Client`. The cache had no origin meanwhile.

**Cause.** The successor made the missing record of an origin with the full timeout of a control step.

**Fix.** It waits 0.2 s, and the running origin completes the record later. Until the switch confirms the origin as the owner after that, each
write still invalidates twice, because the versions may be those of a successor that followed a clear.

**Test.** `test_handover_from_an_unrecorded_origin_needs_no_allocator` in `tests/faults/test_cache_availability.py` fails without the fix.

**Cost.** If the allocators take over 0.2 s, the open case of B358 lasts until they have answered.
