# B412: two stores that close each other's cache server deadlock

**Found by** the independent reviewer of B409's repair, by reading.

**Cause.** `~CacheServer` joins the server's thread unless it runs on that thread. Each store therefore joins the other's thread.

**Fix.** A thread-local flag marks the thread of every server. There the destructor hands the server to a new thread, which joins it.
Detecting only cycles would need a graph of waits for the same result. A close from inside any store is now asynchronous.

**Test.** `test_two_stores_can_close_both_servers[other]`.
