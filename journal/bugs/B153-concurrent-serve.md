# B153: concurrent `Serve` calls installed the fenced origin

**Found by.** The independent tester of the data path.

**Symptom.** Both calls returned OK, and every later write failed.

**Cause.** The origins were installed in another order than that of their takeovers.

**Fix.** Calls for one allocation run one after the other.

**Test.** `test_concurrent_serve_calls_leave_a_working_origin` in `tests/faults/test_cache_origin.py` fails on
f9d3b18, where the calls abort each other. The reproduction script and its control exit with 0.

**Cost.** None.
