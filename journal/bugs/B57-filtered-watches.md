# B57: watches that matched nothing stalled a replica

Found by the independent tester of the guards.

**Symptom.** 3,800 watches with 500 tokens each delayed other tenants' calls by 1.6 to 20 s.

**Cause.** Every change ran every filter, and only the bytes sent were charged.

**Fix.** A tenant's filter runs when the watch takes its changes, within the tenant's watch slot, and omitted records
are charged and paged like sent ones.

**Test.** `faults/test_call_charges.py`, `test_watch_is_charged_for_the_records_that_its_filter_omits`. It failed
without the fix.

**First case.** `filtered_watches_stall_replica` and its control pass.

**Cost.** A watch by token falls behind as an unfiltered one does.
