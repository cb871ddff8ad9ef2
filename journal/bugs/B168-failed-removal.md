# B168: a failed removal later unpinned another backend

**Found by.** The reviewer of the services.

**Symptom.** A removal failed, another backend got its index, and a drain of that one moved all of its flows.

**Cause.** The fix of [B37](B37-removal-skips-unpinning.md) remembered a removal by its index until some update
succeeded.

**Fix.** A blocking call forgets its removals when it returns. One of `StorePoolAsync` ends with its epoch, or when
its index has another address.

**Test.** `LoadBalancerTest.UnfinishedRemovalDoesNotUnpinTheNextBackendOfItsIndex` fails without the fix. The
reviewer's script and its control exit with 0.

**Cost.** None.
