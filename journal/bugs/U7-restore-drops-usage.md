# U7: a restore dropped usage without a trace

**Found** by reading [B224](B224-word-hours-after-restore.md) and B320. A tenant that had created its allocation after the backup had totals of zero after the recovery.

**Cause.** The lost writes are the only record of that use.

**Fix.** A recovery is a [gap](K12-usage-at-failover.md) in the totals of every tenant. The count is in the tenant's record, which the recovery rewrites anyway.
Counting it in the cells was the first idea, but a restored ledger may not know that the tenant has used the cell.

**Test.** `test_restore_is_a_gap_for_a_tenant_whose_allocations_the_backup_lacks`.

**Cost.** One field. A recovery that is interrupted and repeated can count twice.
