# B402: a new leader accrued word-hours from an outdated record

**Found by** the independent tester of the operator's tools.

**Symptom.** After a failover within 5 s of a recovery, the whole age of the backup was billed. In a rolling upgrade, an allocation that a
leader of 0.2.0 had deleted was billed until the next upgraded leader took over.

**Cause.** Each change of a tenant's memory has a small record, which counts until the next usage page. A new leader took the record for the
later of the two unless it had fewer word-hours. A recovery rewrites a page without adding any, and 0.2.0 writes pages without reading the record.

**Fix.** The record names the time of the page that it follows. If the page has another, the record gives only a lower bound of the word-hours.

**Rejected.** Ordering the two by their times, which come from different wall clocks.

**Test.** `UsageTest.AFailoverAfterARecoveryBillsNothingForTheAgeOfTheBackup` and `UsageTest.APageOfAnOldLeaderEndsTheAccrualOfAnEarlierChange`
fail without the fix.

**Cost.** One field in a record that 0.2.0 does not read.
