# B225: A neighbor's moves delayed capsules on a switch with one core

**Found** by the independent tester who checks recorded histories. Moves of 960,000 words raised a bystander's p99 by 2.5 to 3 ms.

**Cause.** The control thread zeroes and scans megabytes, and the packet thread on its core waited for the end of its time slice.

**Fix.** Zeroing, the first pass of a move and the handling of its chunks yield every 150 us. After a yield that took over 1 ms, the
next waits 20 ms, so that other busy threads cannot stall a move. A short slice for every packet thread was rejected in bystanders.md.

**Test.** None, because it needs idle cores. The tester's script `measure_bystander_latency` ran only on busy ones, where p99 was 5 to 6 ms
with and without changes. So the gain is not measured.

**Cost.** A clock read for each block, on the control thread.
