# B205: a `tenant delete` without an answer lost the usage totals

**Found by** the independent tester of the operator's tools. The quorum was lost after the commit, so the command failed without the
totals, and the tenant was gone.

**Cause.** The command read the totals first, but printed them only after a success.

**Fix.** It prints them to standard error before the deletion, which also covers Ctrl-C and a kill. An error with an unknown outcome
repeats them.

**Test.** `test_unanswered_tenant_deletion_prints_the_usage` in `tests/faults/test_command_safety.py` failed without the fix. The
tester's script exits with 0.

**Cost.** One more line on standard error.
