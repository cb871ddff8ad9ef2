# B108: Ctrl-C waited for a batch's timeout

**Found** by the independent tester of the clients. The batch got no replies.

**Cause.** It waited for the capsules in flight, so that the channel was empty for the next call.

**Fix.** An interrupted batch discards its channel, and the next call opens another. The wait for the lock checks
signals too.

**Test.** `test_signal_ends_a_batch_that_gets_no_reply` in `tests/faults/test_python_client.py`. It failed on f9d3b18.
The script `python_ctrl_c_waits_for_batch_timeout` exits with 0, and so does its control.

**Cost.** Capsules of an interrupted batch may execute after the exception.
