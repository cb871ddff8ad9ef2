# B84: other tenants' records delayed a loss notice

Found by the independent tester of the allocator.

**Symptom.** With 10,000 long records of other tenants on the switch, `lost` took 2.4 to 2.7 s.

**Cause.** The records were rewritten in the order of their IDs, and a notice follows its record's commit.

**Fix.** They are rewritten in turn for each tenant, also by a new leader.

**Test.** `DetectionTimeTest.TheRecordsOfAnotherTenantDoNotDelayTheNotice` failed with the old order.

**First case.** `many_records_delay_lost_notice` takes 1.42 s, and its control 1.46 s.

## Second fix: the notice leaves with the switch's record

The owners of those records still waited for the rewrite. But the loss of an idle allocation follows from the switch's new generation alone, so it is
now announced when that commits.

| Option | Outcome |
|---|---|
| Announce the record as the leader has built it | The next leader would give the same revision another time and perhaps another reason |
| A compact notice in a revision of its own | Clients would get two updates, the first without a reason |
| Keep the reason and the time in the switch's record | Chosen. They are replaced only by the loss of a generation that held blocks, whose records follow the earlier losses in the ledger |

The notices of one commit can exceed a bus message, so a batch is divided at 4 MiB. An allocation with a change in progress still waits for its own record.

**Test.** `ManyLostRecordsTest`, also with a failover during the rewrite, and `test_records_of_the_same_tenant_do_not_delay_the_notice`, which was the expected failure.
