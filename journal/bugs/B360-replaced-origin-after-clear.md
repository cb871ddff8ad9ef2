# B360: a replaced origin resumed after a clear

**Found by** the independent tester of the data plane and clients.

**Symptom.** A paused origin was replaced, its successor was killed, and the cache was cleared. Registered again, the origin served its old
store without `Serve`.

**Cause.** The origin assumed that only a new epoch empties the control table. The tester found the first two consequences, and reading showed
the third:

| Wrong proof of ownership | Fix |
|---|---|
| A swap of a slot that the origin had last seen empty, which also succeeds after a clear | Such a swap counts only under the lease |
| Having been entitled to the empty table once in this epoch | Each restoration needs the lease, or a confirmation by the allocators of the last 5 s |
| `FAILED_PRECONDITION` instead of that confirmation, as for a handle without a `Client` | Only an acknowledged update confirms |

**Rejected.** Writing every slot in the first `Serve` misses the slots that an origin finds empty after a crash or an earlier clear.

**Test.** The first four cases of `test_replaced_origin_does_not_resume_after_a_clear` in `tests/faults/test_cache_fencing.py` fail without the fix.

**Cost.** An origin without a `Client` no longer takes an empty table once its lease has ended.
