# B341: grace periods and queue timeouts followed wall clock steps

**Found** as a lead from a review of the code, and reproduced by the developer of the fix.

**Symptom.** A step of the allocators' clocks by 600 s ahead ended a grace period of 300 s at once. After a step back and a change of endpoints, a replaced token
worked beyond its 7 s. A failover to a replica with another clock ended a queue timeout of 10 s after 3.4 s or 13.4 s.

**Cause.** The ledger has these deadlines as points in time, and each leader compared them with its own wall clock.

**Fix.** They use `SteadyClock`, as do the retention of results and the word-hours of [B299](B299-word-hours-follow-clock-offset.md). It starts at the wall
clock, so stored times of 0.2.0 stay valid. Replicas share it in their heartbeats, and switches return it to allocators that have all restarted.
If no node remembers it, a replica derives it from its wall clock by its own stored offset.

**Failed attempt.** At first only the fleet's clock served for that. After a corrected step it is ahead and stands still in an outage, so the independent
reviewer's token outlived its grace period by the length of a power loss. A follower that booted 600 s ahead got that billed. The first repair failed 2 of 5 runs, until a replica
repeated a conflicting write of its offset at once.

**Rejected.** The fleet's clock jumps with any wall clock that steps ahead. A clock for each cell would need a conversion in each move between cells.

**Wrong guess.** The step back first seemed harmless. The test resized the allocation, and a switch keeps its deadline while the access is unchanged.

**Test.** `tests/faults/test_wall_clock_steps.py` and `QueueDeadlineTest` failed without the fix.

**Cost.** About 10 bytes in each probe and 20 in each heartbeat, and one more store call when an allocator starts. A leader of 0.2.0 still uses its wall clock.
