# B182: a late removal hit a member that had rejoined

**Found.** The developer of the store's fixes.
`StoreOperationsTest.AMemberWithWritesThatTheOperatorGaveUpRejoinsWithoutThem` failed once on a busy machine.

**Cause.** After `--trust-data-directory`, each allocator removes the absent member by its address. One call timed out
after 2 s. Its repeat found the new member at that address, and removed it.

**Fix.** A member that answers at its peer URL is not removed.

**Test.** `StoreClientTest.RemovesAnAbsentMemberOnlyWhileItDoesNotRun`, which fails with the check taken out. A first
version counted the members and passed without the check, because the removed member rejoined at once.
No test forces the timeout. The test that failed passed 9 of 9 runs afterwards.

**Cost.** The removal of a powered-off host waits 1 s for that answer.
