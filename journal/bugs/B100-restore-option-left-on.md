# B100: `--restore` left on stopped the allocator

**Found.** The independent tester of the operator's tools. The next backup replaced the file, and a restart advised
emptying every disk.

**Cause.** The file's checksum was compared at every start, and a missing file was fatal.

**Fix.** After a complete restore the file may be missing or damaged, and after the recovery it may be another, which is
logged. A store that no restore created still refuses the option, and the message first says to remove it.

**Test.** `test_restore_option_does_nothing_after_the_recovery` in `tests/faults/test_store_recovery.py`. Both cases
fail on f9d3b18. The tester's script and its control exit with 0.

**Cost.** None.
