# B731: `GetTenant` went back in time during an update

**Found** by the tester of the ledger, in 20 of 20 updates and without a fault.

**Cause.** It answered from the replica's cache, and the replicas drop their caches at different times. The history check only listed tenants, which reads the store.

**Fix.** It reads the store. The other users of the cache check credentials and limits, which an update promises only once it is acknowledged.

**Tests.** `test_reads_of_a_tenant_never_go_back_during_an_update`. The history check's readers now call `GetTenant` too.

**Cost.** One read through etcd's log for each call, which concurrent calls share. It already waited for a commit of the usage totals.
