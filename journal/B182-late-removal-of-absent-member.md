# B182: a late removal hit a member that had rejoined

**Found.** The developer of the store's fixes.
`StoreOperationsTest.AMemberWithWritesThatTheOperatorGaveUpRejoinsWithoutThem` failed once on a busy machine.

**Cause.** After `--trust-data-directory`, each allocator removes the absent member by its address. One call timed out
after 2 s. Its repeat found the new member at that address, and removed it.

**Fix.** A member that answers at its peer URL is not removed.

**Test.** No test forces the timeout. The test that failed passed 9 of 9 runs afterwards.

**Cost.** The removal of a powered-off host waits 1 s for that answer.
