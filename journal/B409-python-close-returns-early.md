# B409: a Python `CacheServer` acknowledges writes after `close` (open)

**Found by** the independent tester of the clients. Release 0.2.0 has it too.

**Symptom.** A program closed its server and then saved the store. While another thread was in `serve`, waiting for a killed
origin's lease, the saved store lacked 1,138 of 1,361 acknowledged writes. While one was in `get_counters`, it lacked 1 of 241.
Without a second thread it lacked none.

**Cause.** `Closable::Close` in `python/native/blocking.h` only drops its reference. A call in progress holds another, so the
server runs until that call returns.

**Attempts.** None. `close` must wait for the calls of other threads, but not when a store's method calls it.
A program avoids the bug by joining those threads first.

**Test.** `test_close_of_a_cache_server_waits_although_another_thread_calls_it` in
`tests/faults/test_python_known_issues.py` is the expected failure.
