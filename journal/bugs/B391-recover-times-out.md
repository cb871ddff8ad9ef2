# B391: `capsule recover` timed out on a healthy fleet

**Found by** the independent tester of the operator's tools.

**Symptom.** With 16,000 lost tenant updates and four cores, the command failed after 10 s and blamed the allocators. A second one succeeded after 5 s.

**Cause.** A recovery commits each lost change, but had the default timeout of any other call.

**Fix.** The command's default timeout is 300 s. An allocator ends a call after 30 s, and the next attempt skips the changes that are stored.

**Rejected.** The transactions cannot be merged because each writes the version key. Writing that only at the end would leave outdated caches if
one of two concurrent recoveries crashed, and a slow disk would still exceed 10 s.

**Test.** `test_recovery_outlasts_the_default_timeout_of_other_commands` in `tests/faults/test_operator_reports.py` fails without the fix.

**Cost.** Without a quorum, the command retries for 300 s unless `--timeout` is given. It says so.
