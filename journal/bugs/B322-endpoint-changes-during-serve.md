# B322: `Serve` could return while the earlier origin held its lease

**Found by** a fixer, from reading. It was reproduced with a simulated switch only.

**Symptom.** An origin was cut off from its switch. A successor called `Serve` and became endpoint 0 a few seconds later. After `Serve`
had returned, the earlier origin still answered the direct reads of a client that had not heard of the change.

**Cause.** `Serve` counted the lease from its own start, and looked at endpoint 0 only at the end. Until the change, the earlier origin
could renew its lease at the allocators.

**Fix.** The wait counts from when the successor first sees that the holder is not endpoint 0.

**Test.** `CacheLeaseTest.SuccessorWaitsFromItsRegistrationAsTheEndpoint` fails without the fix.

**Cost.** None if the successor registers first, as the documentation asks.
