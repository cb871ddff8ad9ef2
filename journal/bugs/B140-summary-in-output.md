# B140: a backup to standard output could not be restored

Found by the independent tester of the operator's tools.

**Symptom.** `--backup /dev/stdout | gzip` exited with 0, and the restore failed its checksum.

**Cause.** The summary line followed the backup on the same stream. Snapshots, profiles and assembled programs had the
same mistake.

**Fix.** When the output file is standard output, the summary goes to standard error.

**Failed attempts and rejected designs.** The first version missed `alloc snapshot`, which the test of B139 showed.

**Test.** `faults/test_command_safety.py`, `test_backup_to_standard_output_can_be_restored`. It failed without the fix.

**First case.** `backup_to_stdout_is_unrestorable` and its control pass.

**Cost.** None.
