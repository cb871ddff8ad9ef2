# B410: a Python finalizer deadlocks on its channel

**Found by** the independent tester of the clients. Release 0.2.0 has it too.

**Symptom.** Objects in reference cycles submitted a capsule in `__del__`, and the program hung in `Channel.poll`. It ended
normally when they used another channel.

**Cause.** `PythonChannel::Poll` creates its replies while it holds a mutex that is not recursive. Python 3.11 can collect
garbage at each such allocation, so a finalizer waits for a mutex that its own thread holds.

**Fix.** `poll` copies the completions, as `call_many` does. It converts them, and releases their handles and programs, after
unlocking. `Endpoint.poll` already did so.

**Cost.** One more copy of each reply, not measured.

**Test.** `test_finalizer_can_submit_during_poll` in `tests/faults/test_python_close_and_finalizers.py` failed without the fix.
