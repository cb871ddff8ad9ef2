# B238: Ctrl-C of `snapshot --clear` lost the contents

**Found by** the independent tester of the operator's tools. The clear ran after the command had died without a word.

**Cause.** The command printed its request ID only after a timeout.

**Fix.** The first `SIGINT`, `SIGTERM` or `SIGHUP` prints the ID and lets the command finish.

**Test.** `test_interrupted_snapshot_with_clear_is_saved` in `tests/faults/test_command_safety.py` failed without the fix. The
tester's script exits with 0.

**Cost.** Stopping the command at once takes a second signal.
