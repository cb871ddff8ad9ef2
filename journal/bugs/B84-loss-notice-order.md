# B84: other tenants' records delayed a loss notice (partly fixed)

Found by the independent tester of the allocator.

**Symptom.** With 10,000 long records of other tenants on the switch, `lost` took 2.4 to 2.7 s.

**Cause.** The records were rewritten in the order of their IDs, and a notice follows its record's commit.

**Fix.** They are rewritten in turn for each tenant, also by a new leader.

**Test.** `DetectionTimeTest.TheRecordsOfAnotherTenantDoNotDelayTheNotice` failed with the old order.

**First case.** `many_records_delay_lost_notice` takes 1.42 s, and its control 1.46 s.

**Still open.** The rewrite as a whole is no faster. The last notices of the tenants that own those records, and whatever is
committed next, still wait for it. `test_records_of_the_same_tenant_do_not_delay_the_notice` is the expected failure. A compact
notice, sent when the switch's own record commits, would remove that wait and was not tried.
