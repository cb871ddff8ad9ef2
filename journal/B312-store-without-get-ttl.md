# B312: a store without `GetTtl` was cached beyond a write's ttl

**Found by** the independent tester of the clients, as a lead. A fixer reproduced it.

**Symptom.** With a store that has `set_with_ttl` or `WriteWithTtl` but no `get_ttl` or `GetTtl`, a `Put` with a ttl succeeded, and
the switch served the value for up to 24 hours.

**Cause.** The documentation requires both methods, but nothing checked it, and the default `GetTtl` means "no expiry".

**Fix.** Such a write fails. Python sees the missing method and applies nothing. C++ cannot ask whether a method is overridden, so
the origin reads the first key that it has written with a ttl, and notes whether that reaches the default `GetTtl`. If so, the write
returns an error, that origin never fills the key, and it applies no further write with a ttl.

**Rejected.** Probing before the write: a correct override may call the default for keys that do not expire. Keeping the
deadlines in the origin: they would be lost with it.

**Limits.** In C++, the one write that returned the error is in the store, and a later origin can cache it beyond its ttl.
`CacheTest.LaterOriginDoesNotCacheAWriteWhoseTtlIsNotReported` is the expected failure.

**Test.** The test of a ttl in `tests/faults/test_cache_serve.py` fails without the fix. `CacheTest.WriteWithATtlFailsIfTheStoreDoesNotReportIt`
and `StoreMayCallTheDefaultGetTtlForKeysThatDoNotExpire` cover C++.

**Cost.** One more `Read` and `GetTtl` after an origin's first write with a ttl.
