# B796: host name lookups held the GIL

**Found** by the tester of the clients. A name server that took 3 s stopped every Python thread for 3 s.

**Cause.** The constructors of `Client`, `Endpoint` and `CacheServer`, and the calls for backends, resolved names with the GIL.

**Fix.** `ResolveAddress` and the connection of a client release it. A constructor still blocks its own thread.

**Tests.** `test_loop_runs_during_host_name_lookup`.
