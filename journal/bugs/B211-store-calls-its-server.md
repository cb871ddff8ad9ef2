# B211: a cache's store that called its server aborted the process

**Found by** the independent tester of the clients. The store logged `get_counters`.

**Cause.** The server's thread holds its mutex while it calls a store, and `GetCounters` and `Serve` locked it again.

**Fix.** `GetCounters` takes no lock on that thread. `Serve` fails there with the reason, because it would replace the
origin that is running.

**Test.** `test_cache_store_can_call_its_server` in `tests/faults/test_python_client.py` failed without the fix. The
tester's script exits with 0.

**Cost.** None.
