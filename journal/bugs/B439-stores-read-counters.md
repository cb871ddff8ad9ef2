# B439: two stores that read each other's counters deadlocked

**Cause.** A server's thread held the server's mutex while it called a store, and `GetCounters` took that mutex. [B412](B412-stores-close-each-other.md) was the same mistake in the destructor.

**Fix.** Stores run [on other threads](../cache-origin-core.md), without the mutex. `Serve` waits for the stores that it replaces, so it is refused in a store of any server.

**Test.** `test_stores_of_two_servers_can_read_the_counters_of_both` in `tests/faults/cache/test_cache_databases.py`.
