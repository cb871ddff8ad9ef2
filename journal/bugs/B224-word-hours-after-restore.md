# B224: A restore billed memory that was freed after the backup

**Found** by the independent tester of the operator's tools. A total rose from 0.3 s of an allocation's memory to 21.5 s.

**Cause.** A leader accrues word-hours from the time of the stored page. That is right after a failover, but after a restore or a
rollback nothing is known about the interval.

**Fix.** A recovery restarts every accrual at its own time, and stores all pages at once.

**Test.** `test_restore_bills_nothing_for_the_age_of_the_backup`, which failed without the fix, and the tester's script `restore_bills_deleted_memory`.

**Cost.** Memory that was held between the backup and the recovery is not billed.
