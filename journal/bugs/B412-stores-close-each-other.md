# B412: two stores that close each other's cache server deadlock

**Found by** the independent reviewer of B409's repair, by reading.

**Cause.** `~CacheServer` joins the server's thread unless it runs on that thread. Each store therefore joins the other's thread.

**Open.** No fix was tried, for lack of time. A server's thread could detach any server that it destroys.

**Test.** `test_two_stores_can_close_both_servers[other]` in `tests/faults/test_python_close_and_finalizers.py` is the expected failure.
