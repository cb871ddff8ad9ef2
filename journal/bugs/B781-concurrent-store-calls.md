# B781, B801: a store got concurrent calls, and keys got other keys' values

**Found** by the testers of the client libraries and of the services. With one list of database connections for two
`serve_concurrently` calls, 319 of 2,000 keys were cached with another key's value. In C a repeated
`capsule_cache_server_serve` exceeded `thread_count`.

**Cause.** The server locked a store by its C++ address, and the bindings make new adapters in each call. The locks also
belonged to one server, so two servers called one store at once in every language.

**Fix.** `AttachStoreLocks` gives out the locks of the whole process. An adapter names its object, a Python object or a C
`context`, and the n-th occurrence of that object in any list has the same lock. A lock ends with its last cache.
Keeping the adapters instead would have needed a table in each binding, and would have changed when C's `release` runs.
Go's stores are documented as concurrent, and stay so.

**Tests.** `python/test_store_calls.py`, and `test_store_gets_at_most_thread_count_calls` in `c_api/test_bindings.py`.

**Cost.** Caches that share a thread-safe store share its threads too: `[store] * 32` for four shards gives 32 calls at once,
not 128. A call that hangs holds its lock against every server of the process.
