# B181: a repeated clear ran again in a new epoch

Found by the independent reviewer of the store's and commands' fixes. It is a gap in the fix of
[B138](B138-snapshot-clear-timeout.md).

**Symptom.** `alloc clear --request-id ID`, repeated after a switch restart, erased the writes of the new epoch.

**Cause.** Without `--epoch` the command uses the current epoch, and a switch remembers request IDs only within one.

**Fix.** The advice after a timeout names the epoch. `--request-id` without `--epoch` is refused once the allocation has
had a loss. Comparing the time of the ID with that of the loss was rejected: a client's clock may lag, so it would refuse
the load that usually follows a loss notice.

**Test.** `faults/test_command_safety.py`, `test_repeated_clear_does_not_run_in_a_new_epoch`. It failed without the fix.

**First case.** `clear_repeated_in_new_epoch` and its control pass.

**Cost.** None.

**Review.** Python's `clear_memory`, `load_memory` and `take_snapshot` had the same fault. They now take `epoch`, and refuse a
`request_id` without it after epoch 1. `tests/faults/test_python_client.py` has the test.
