# B307: a `CacheServer` closed the origin of another fleet's cache

**Found by** the independent tester of the clients.

**Symptom.** One server served a cache in each of two fleets, with the same allocation ID. The second `Serve` succeeded, and reads
of the first cache then failed.

**Cause.** The server and its endpoint find an allocation by its ID, so the second call counted as a replacement.

**Fix.** A forward names no fleet, so `Serve` refuses the second allocation with `kAlreadyExists`, before it touches either cache. Two records are of
one allocation if they have the same token or the same switch address: the handle of another `Client` may lag behind a rotation or a
move. A deleted allocation is in no conflict.

**Limits.** A handle whose `Client` was closed before both a rotation and a move looks like another fleet's, and its successor needs a
new server.

**Test.** The test of two fleets in `tests/faults/test_cache_serve.py` fails without the fix. The next one checks a rotation.

**Cost.** None.
