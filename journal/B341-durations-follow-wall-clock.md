# B341: grace periods and queue timeouts followed wall clock steps

**Found** as a lead from a review of the code, and reproduced by the developer of the fix.

**Symptom.** A step of the allocators' clocks by 600 s ahead ended a grace period of 300 s at once. After a step back and a change of endpoints, a replaced token
worked beyond its 7 s. A failover to a replica with another clock ended a queue timeout of 10 s after 3.4 s or 13.4 s.

**Cause.** The ledger has these deadlines as points in time, and each leader compared them with its own wall clock.

**Fix.** They use `SteadyClock`, as do the retention of results and the word-hours of [B299](B299-word-hours-follow-clock-offset.md). It starts at the wall
clock, so stored times of 0.2.0 stay valid. Replicas share it in their heartbeats, and switches return it to allocators that have all restarted.
If no node remembers it, it is derived from the fleet's clock by a stored offset.

**Rejected.** The fleet's clock jumps with any wall clock that steps ahead. A clock for each cell would need a conversion in each move between cells.

**Wrong guess.** The step back first seemed harmless. The test resized the allocation, and a switch keeps its deadline while the access is unchanged.

**Test.** `tests/faults/test_wall_clock_steps.py` and `QueueDeadlineTest` failed without the fix.

**Cost.** About 10 bytes in each probe and 20 in each heartbeat, and one more store call when an allocator starts. A leader of 0.2.0 still uses its wall clock.
