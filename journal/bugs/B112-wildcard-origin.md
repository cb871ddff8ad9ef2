# B112: an origin on 0.0.0.0 waited for its own lease

**Found by.** The independent tester of the services.

**Symptom.** A restart at the same address took 5.6 s.

**Cause.** The origin compared its bound address with endpoint 0 as text. So it could not renew its lease at the
allocator either.

**Fix.** The wildcard matches loopback and every address of the host's interfaces.

**Test.** `test_origin_restarts_at_once_on_the_wildcard_address` in `tests/faults/test_cache_waits.py` was an
expected failure before. The reproduction script and its control exit with 0.

**Cost.** None.
