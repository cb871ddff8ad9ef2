# B139: `-o /dev/stdout >> FILE` replaced the file

Found by the independent tester of the operator's tools.

**Symptom.** Three snapshots with clear exited with 0, and the file held only the last.

**Cause.** The path was resolved to the regular file, and a new file was renamed over it.

**Fix.** A path that names an open descriptor is written through that descriptor, by every command.

**Test.** `faults/test_command_safety.py`, `test_snapshots_to_standard_output_are_appended_without_a_summary`. It failed
without the fix.

**First case.** `snapshot_to_stdout_replaces_appended_file` and its control pass.

**Cost.** Such a write is not atomic.
