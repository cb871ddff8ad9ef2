# B219: A repeated clear or load returned the current version

**Found** by the independent tester who checks recorded histories. After a resize, a repeat returned the new version and row counts.

**Cause.** The switch built the answer from the present layout, because its history had neither.

**Fix.** Each history entry keeps the version and the row counts, also across moves. An entry from a 0.2.0 switch has none.

**Test.** `test_repeated_clear_returns_its_first_version_after_a_resize_and_a_move`, which failed without the fix.

**Cost.** About 6 bytes for each table in each entry.
