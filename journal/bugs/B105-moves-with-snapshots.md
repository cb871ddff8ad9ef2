# B105: Moves with stored snapshots delayed a neighbor's

**Found** by the independent testers of the guards and of the switch. The neighbor's moves took up to 3 s.

**Cause.** An allocation kept thousands of small snapshots as message objects, which each move copied, serialized and
parsed on the control thread.

**Fix.** Snapshots are stored serialized, and at most 1,024 for an allocation, as many as its history remembers. In the
script the neighbor's slowest move then took 0.19 s.

**Test.** `SnapshotStoreTest.AMoveCarriesNoMoreSnapshotsThanTheHistoryHasEntries`. It failed without the fix. No test
measures the delay. The script `moves_with_stored_snapshots_delay_neighbor` exits with 0, and so does its control.

**Cost.** None. The field changed from a message to bytes, which are the same on the wire.
