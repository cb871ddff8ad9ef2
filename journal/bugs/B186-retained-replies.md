# B186: After a one-way capsule a channel kept its replies in memory

**Found** by an independent reviewer. It was a regression of B2.

The read before each send retained replies between every two polls, so the arena was never cleared. That read now happens
only while no reply is awaited. `RefusalTest.OneWayCapsuleLeavesAwaitedRepliesInTheSocket` tests that, but not the memory.
In the reviewer's script memory now grows by 1 MiB, as on f9d3b18, instead of 24.
