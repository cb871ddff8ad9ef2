# B428: a tenant's moves with stored snapshots delayed a neighbor's by 1.5 s

**Cause.** Chunk 0 carried all of an allocation's stored snapshots, up to 21 MiB, outside the window. All moves between two switches share one
connection, so each round trip of the neighbor waited behind them. Many moves of large allocations did the same, with a window each.

**Fix.** Snapshots travel in chunks before the first pass, and a tenant's moves to one switch divide one window. Each move shrinks its chunks
instead of waiting for a turn, so a move that stalls holds up no other, and no move needs a wake-up. Later passes keep the full chunk size.

A first version asked the destination whether it accepts chunks. That was removed: a switch of 0.2.1 is never a destination.

**Result.** Ten allocations with 48 snapshots of 256 kB each moved back and forth over 1 Gbit/s for 8 s. Three alternating runs:

| | Neighbor's median move | Its slowest | Moves of the ten |
|---|---|---|---|
| Before | 1.03 to 1.15 s | 1.35 to 1.63 s | 72 to 83 |
| After | 22 to 25 ms | 130 to 174 ms | 86 to 100 |

**Test.** `MemoryCommandTest.AMoveSendsSnapshotsInChunksAlsoOnALossyLink` and `TransferShareTest` bound the bytes of a message and the bytes in flight.
