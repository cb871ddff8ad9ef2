# B251: The snapshot of a terminated caller got later clears refused

**Found** by the independent reviewer of the switch's fixes.

**Cause.** With K5's fix a held snapshot is never dropped, and an allocation had space for only one above 6 MiB.

**Partial fix.** An allocation holds 21 MiB, which is two of the largest snapshots. A move carries them in one bus message of
at most 24 MiB.

**Remaining.** Further unconfirmed snapshots still fill that space. With bounded memory the switch must then drop an only copy
or refuse, and it refuses. The error gives the command that saves and frees the oldest (B268).

**Test.** `test_one_unconfirmed_snapshot_blocks_no_clear`. `test_two_unconfirmed_snapshots_block_no_clear` is expected to fail.

**Cost.** 9 MiB more for an allocation. The limits of a tenant and of a switch are unchanged.

**Upgrade order.** Allocators of 0.2.0 release no snapshot, so behind them the snapshots of 0.2.0 callers filled that space too.
A switch now holds a snapshot only if the caller or the allocator will release it. The test is
`MemoryCommandTest.HoldsOnlySnapshotsThatTheCallerOrTheAllocatorReleases`.
