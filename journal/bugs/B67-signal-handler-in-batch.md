# B67: A Python signal handler deadlocked on its channel

**Found** by the independent tester of the clients. The handler ran during `call_many` and used the same channel.

**Cause.** Handlers ran with the lock held.

**Fix.** The lock is recursive, and a batch takes the channel out of the object. A handler's call opens another one, so
it cannot consume the batch's replies.

**Test.** `test_signal_ends_a_batch_that_gets_no_reply` in `tests/faults/test_python_client.py`. It failed on f9d3b18.
The script `python_signal_handler_deadlocks_batch` exits with 0, and so does its control.

**Cost.** None.
