# B409: a Python `CacheServer` acknowledges writes after `close`

**Found by** the independent tester of the clients. Release 0.2.0 has it too.

**Symptom.** A program closed its server and then saved the store. While another thread was in `serve`, waiting for a killed
origin's lease, the saved store lacked 1,138 of 1,361 acknowledged writes. While one was in `get_counters`, it lacked 1 of 241.
Without a second thread it lacked none.

**Cause.** `Closable::Close` in `python/native/blocking.h` only drops its reference. A call in progress holds another, so the
server runs until that call returns.

**Fix.** Every `CacheServer.close`, also a repeated one, waits until the server and its Python stores are destroyed. It does not
wait in a method or finalizer of any store, in a forked child, or once the interpreter has stopped its threads.
A store that drops the last reference to another server still joins its thread ([B412](B412-stores-close-each-other.md)).

**Regression.** At first a store's call skipped the wait only for its own server. An independent tester showed that two stores which
each close both servers then deadlock (`test_two_stores_can_close_both_servers`).

**Rejected.** A wait in `Closable` itself. A call of a `Client` can stay queued for its whole `queue_timeout`, so a daemon thread would
hold up the exit, and a `Client` acknowledges nothing to others.

**Cost.** `close`, and so the exit, lasts as long as another thread's `serve`, which can wait for a lease. Ctrl-C does not interrupt it.

**Tests.** `test_close_of_a_cache_server_waits_although_another_thread_calls_it` in
`tests/faults/test_python_close_and_finalizers.py`, and `test_cache_store_can_close_its_server_and_a_later_close_waits` in
`tests/faults/test_python_client.py`. Both failed without the fix.
