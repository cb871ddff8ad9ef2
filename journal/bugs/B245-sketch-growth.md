# B245: runner-up tables limited the growth of a sketch

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** A sketch with 32-byte keys could not grow to 500,000 words, and 0.2.0 could not open new tables.

**Cause.** `MakeTables` added the runner-up tables of B42 by the initial size, and a resize cannot drop a table.

**Fix.** It adds them only if they fit at every size that fits without them.

**Test.** `HeavyHittersTest.RunnerUpTablesDoNotLimitGrowth`, which fails with the fix reverted.

**Cost and limits.** At depth 3, string keys have one key in a row again, as in 0.2.0. A 0.2.0 library requires exactly
four tables, so it still cannot open those with runner-up keys.
