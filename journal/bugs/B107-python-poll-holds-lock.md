# B107: A waiting Python `poll` starved other threads

**Found** by the independent tester of the clients. `submit` and `reply` waited for up to 2 s.

**Cause.** `poll` waited with the lock held, and took it again at once after each 50 ms.

**Fix.** It holds the lock for 200 us, and then waits on the descriptor without it. A thread that adds work wakes it
through an eventfd. A fair lock alone would have allowed 20 calls a second. In the script the longest call then took 1
ms.

**Test.** `test_waiting_poll_does_not_block_other_threads` in `tests/faults/test_python_client.py`. It failed on
f9d3b18. The script `python_poll_starves_other_threads` exits with 0, and so does its control.

**Cost.** An object whose `poll` has waited has one more descriptor, and its peers send doorbells as for an event loop.
