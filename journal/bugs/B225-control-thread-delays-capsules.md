# B225: A neighbor's moves delayed capsules on a switch with one core

**Found** by the independent tester who checks recorded histories. Moves of 960,000 words raised a bystander's p99 by 2.5 to 3 ms.

**Cause.** The control thread zeroes and scans megabytes, and the packet thread on its core waited for the end of its time slice.

**Fix.** Zeroing, the first pass of a move and the handling of its chunks yield every 150 us. After a yield that took over 1 ms, the
next waits 20 ms, so that other busy threads cannot stall a move. A short slice for every packet thread was rejected in bystanders.md.

**Result.** On idle cores, the tester's script gave a p99 of 0.13 to 0.21 ms without changes, 0.37 and 0.44 ms during moves, and 0.26 to 0.47 ms during
resizes. Without the fix, moves gave 2.95 ms on both transports. Two earlier runs were void, because other processes used the cores.

**Test.** `SwitchNodeTest.ControlThreadYieldsWhileItZeroesALargeAllocation` counts the thread's calls of `sched_yield`, so it needs no idle core.
It does not cover the yields in a move's first pass.

**Cost.** A clock read for each block, on the control thread.
