# B285: an allocation expires while its growth is queued

**Found by** the independent tester who checked request histories, in two of two runs. The control passed.

**Symptom.** With `ttl_s` 3, a growth that waited for 7 s got `NOT_FOUND`, and the contents were gone.

**Cause,** by reading. Only a running operation suspends the TTL. `Maintenance::DeleteExpiredAllocations` ignores the queue.

**Fix.** Any change that is queued or waits for another counts as activity, for a lost allocation too.

**Test.** `test_allocation_does_not_expire_while_its_growth_is_queued` in `tests/faults/test_waiting_changes.py`, which fails
without the fix. No test has the lost allocation.

**Cost.** One lookup for each allocation with a TTL in each traffic report. A new leader has no queue, so the TTL runs until
the request is repeated.
