# B348: Ctrl-C did not interrupt `get_many`

**Found by** the independent tester of the data plane and clients.

**Symptom.** `KeyboardInterrupt` came only after the last key, which took seconds for 3 million.

**Cause.** The call runs batches of 4,096 keys. Each restarted the 50 ms timer for signal handlers, and ended before it.

**Fix.** Every batch also runs the handlers at its start.

**Test.** `test_ctrl_c_interrupts_get_many` in `tests/faults/test_python_blocking_calls.py` failed without the fix.

**Cost.** One check for signals in each batch.
