# B125: a `CacheServer` that was destroyed on its own thread aborted

**Found by.** The independent tester of the data path.

**Symptom.** Python's cycle collector ran inside a store's method, freed the server, and the process aborted.

**Cause.** The thread joined itself.

**Fix.** In that case another thread destroys the server.

**Test.** `test_store_can_close_its_own_server` in `tests/faults/test_cache_origin.py` fails on f9d3b18. The
reproduction script and its control exit with 0.

**Cost.** None.
