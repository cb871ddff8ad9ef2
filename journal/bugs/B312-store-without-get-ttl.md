# B312: a store without `GetTtl` was cached beyond a write's ttl

**Found by** the independent tester of the clients, as a lead. A fixer reproduced it.

**Symptom.** With a store that has `set_with_ttl` or `WriteWithTtl` but no `get_ttl` or `GetTtl`, a `Put` with a ttl succeeded, and
the switch served the value for up to 24 hours.

**Cause.** The documentation requires both methods, but nothing checked it, and the default `GetTtl` means "no expiry".

**Fix.** Such a write fails. Python sees the missing method and applies nothing. C++ cannot ask whether a method is overridden, so
the origin reads the first key that it has written with a ttl, and notes whether that reaches the default `GetTtl`. If so, the write
returns an error, that origin never fills the key, and it applies no further write with a ttl.

**Second fix.** That one write stayed in the store, where a later origin cached it. The platform's ABI does show whether a method is
overridden: the origin compares the store's virtual table entry for `GetTtl` with the default one, and applies nothing if they are equal.

**Rejected.** Probing before the write: a correct override may call the default for keys that do not expire. Keeping the
deadlines in the origin: they would be lost with it.

**Limits.** An override that reports no expiry for a key that has one, as a wrapper of such a store does, looks correct before the write. The one write
that returned the error is then in the store, and a later origin can cache it beyond its ttl.

**Final fix.** `GetTtl` is pure virtual, so no store reports "no expiry" unless its author has written that. The probe and the inspection
of the virtual table are deleted; 4acd51a was the last commit with them. Returning the lifetime from `Read` would do the same, but
changes two methods of each store, and asks for the lifetime of values that are never filled.

**Test.** `CacheStoreTest.StoreMustImplementGetTtl`, and for Python the test of a ttl in `tests/faults/cache/test_cache_serve.py`.

**Cost.** One more method in a C++ store.
