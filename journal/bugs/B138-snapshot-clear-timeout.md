# B138: a snapshot with clear that timed out could not be repeated

Found by the independent tester of the operator's tools.

**Symptom.** The memory was cleared and the switch kept the snapshot, but the repeated command saved zeros.

**Cause.** The memory commands of the command line and of Python had no request ID.

**Fix.** They take one, and the command prints it after a timeout.

**Test.** `faults/test_command_safety.py`, `test_snapshot_with_clear_can_be_repeated_after_a_timeout`. It failed without
the fix.

**First case.** `snapshot_clear_timeout_loses_contents` and its control pass.

**Cost.** None.
