# B247: `snapshot --clear` refused a file system without a size

**Found by** the independent reviewer of B206's fix, which caused it. Standard output was a memfd.

**Cause.** Such a file system reports 0 free bytes.

**Fix.** A capacity of 0 means no limit.

**Test.** `test_snapshot_with_clear_goes_to_a_file_system_without_a_size` in `tests/faults/test_command_safety.py` failed without
the fix. The reviewer's script exits with 0.

**Cost.** None.
