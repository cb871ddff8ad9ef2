# B304: after a clear, `Serve` took a cache for new

**Found by** the independent tester of the clients.

**Symptom.** An origin was in a slow store write, the operator cleared the cache, and a second origin started. Its `Serve`
returned at once and it filled the old value. The write was then acknowledged, and reads kept returning the old value.

**Cause.** An empty control table in epoch 1 counted as proof that the cache had had no origin. A clear empties it too.

**Fix.** The first origin raises `metadata_version` twice, as a successor does ([B123](B123-replaced-origin-resumes.md)). An
origin that finds an empty table is the first only if fewer than two versions are not its own. Otherwise it proceeds as in
a new epoch: it waits for the lease, and treats every key as possibly written.

**Rejected.** Treating every cache as used would make each first `Serve` take 5.6 s. The switch knows whether it has cleared
the allocation, but no capsule can ask it, and `nonce` is not counted by allocation.

**Limits.** An origin with a 0.2.0 library, or a handle without a `Client`, leaves no record. A `load` writes the cache's rows
and control words, as any capsule of the tenant can, so what it loads is served.

**Test.** Both cases of `tests/faults/test_cache_clear.py` fail without the fix.

**Cost.** A cache's first `Serve` makes two control calls and needs the allocators. After two or more updates of a cache that
has never been served, it takes 5.6 s, and the origin keeps digests unless its store fences.
