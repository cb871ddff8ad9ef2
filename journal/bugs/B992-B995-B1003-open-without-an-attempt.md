# B995: open, without a fix

| ID | Found by | What is known |
|---|---|---|
| B995 | The fix of B789 | `std::bad_alloc` can cross the C API. Catching it everywhere left Abseil's tables corrupt, so only the functions that create an object catch it |
