# B995, B1003: open, without a fix

| ID | Found by | What is known |
|---|---|---|
| B995 | The fix of B789 | `std::bad_alloc` can cross the C API. Catching it everywhere left Abseil's tables corrupt, so only the functions that create an object catch it |
| B1003 | A sweep of simulator seeds | At 76fc0765, `simulate_fleet 13000468` reported P4 for a deleted allocation 34 ms after a restore had brought it back. The seed passes since b8318f69, which changes the schedule. The cause was not found |
