# B41: light keys replaced heavy ones during a growth

**Found by.** The independent tester of the services.

**Symptom.** Keys of weight 10^9 were missing from a report after the tables had grown under traffic.

**Cause.** The switch split one table after the other. While the thresholds had more rows than the top keys, a light
key passed its own threshold and overwrote a row that it still shared.

**Fix.** A resize advances all tables by one run of rows at a time, and ends a slice only between such rounds.
Tables with equal row counts before and after are so equal for every capsule, in any tenant's program. Of the other
services, the balancer already checked the counts, and the cache has one hashed table.

**Test.** `HeavyHitterReportTest.LightKeyDisplacesNoHeavyKeyBetweenTheSlicesOfAGrowth` fails without the fix. The
reproduction script and its control exit with 0.

**Cost.** A slice can exceed its budget by 64 rows of each table instead of one table. The fix is in the switch, so
it needs upgraded switches.
