# B980: a stale read after `Serve` again, beside a write of the replaced origin

**Found** by the tester of the operations. A write hung in a store of the process, the switch crashed, and the program served the cache again. The new origin cached
the old value, the write landed, and hits kept returning the old value.

**Cause.** A store that ends with its process may return true from `FenceEarlierOrigins`. That is wrong for an earlier origin in the same process, whose calls `Serve` does not wait for.

**Fix.** `LocalOrigin` lists the origins of the process. None asks its store while another of that allocation has a write, from its acceptance on, because a queued or
registered write can begin later. That covers a second server and `CacheOrigin` too.

**Test.** `test_store_is_not_asked_to_fence_a_write_of_its_own_process`. `StoreReleasesTheKeysOfAKilledOrigin` now destroys its killed origin, which had stayed alive in the process with a registered write.

**Cost.** While a replaced store's write hangs, the new origin keeps digests, even if its store could fence that write.
