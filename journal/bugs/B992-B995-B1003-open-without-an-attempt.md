# B992, B995, B1003: open, without a fix

| ID | Found by | What is known |
|---|---|---|
| B992 | An independent tester of [the leader's handover](../leader-judge.md) | The ledger leader's etcd member was stopped for 0.4 s and continued for 0.1 s, repeatedly. It took etcd's leadership back 9 and 11 times in 12 s, at doubling intervals. Each election delayed changes by about 0.3 s. Not compared with 0.3.0 |
| B995 | The fix of B789 | `std::bad_alloc` can cross the C API. Catching it everywhere left Abseil's tables corrupt, so only the functions that create an object catch it |
| B1003 | A sweep of simulator seeds | At 76fc0765, `simulate_fleet 13000468` reported P4 for a deleted allocation 34 ms after a restore had brought it back. The seed passes since b8318f69, which changes the schedule. The cause was not found |
