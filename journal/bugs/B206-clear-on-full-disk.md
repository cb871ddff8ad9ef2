# B206: `snapshot --clear` on a full disk lost the only copy

**Found by** the independent tester of the operator's tools. The output and `$TMPDIR` were on one full disk.

**Cause.** The check before the clear wrote an empty file, which a full disk accepts. The error then had no request ID. By reading,
a limit on the file size killed the command after the clear.

**Fix.** The command refuses to clear unless the output's disk has room for the largest possible snapshot, also when standard output
is a file. If both writes fail all the same, the error has the request ID and the epoch that fetch the snapshot from the switch.

**Test.** `test_snapshot_clears_nothing_if_the_disk_is_too_full` and `test_snapshot_that_no_file_took_can_be_fetched_again` in
`tests/faults/test_command_safety.py` failed without the fix. The tester's script exits with 0.

**Cost.** It needs 21 free bytes for each word, although a snapshot of small numbers is shorter.
