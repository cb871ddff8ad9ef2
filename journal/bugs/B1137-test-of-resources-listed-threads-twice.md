# B1137: a test of resources listed the threads twice

**Found** once, on a host with a load average above 100: `test_program_recovers_from_each_failed_acquisition[cpp]` saw a `capsule-pool` thread with one socket. The run was too short to include its wait of 30 s.

**Cause, by reading.** The test waited for an empty list, and then listed again for its assertion. A detached thread names itself when it first runs, so it can be missing from the first list only. 39 further runs did not repeat it.

**Fix.** The test asserts the result of its wait. A thread or descriptor that stays is still found, at the latest after the next iteration.
