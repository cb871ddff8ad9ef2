# B973: a `GetTenant` in flight during a rollback returned the rolled-back record

**Found by** an independent tester of the core. The etcd members restarted on old disks under running allocators. A call that had started meanwhile
returned a suspended tenant as not suspended, just before the ledger halted.

**Cause.** `TenantDirectory` checked the store's confirmation only before a read, and then repeated the read until the members were back. The last commit
with that is 6fbea85b.

**Fix.** Every read of tenant records passes its result through `ConfirmRead`, before the record is cached, returned or changed.

**Test.** `TenantDirectoryTest.ReturnsNoRecordIfTheStoreLosesItsConfirmationDuringTheRead`.

**Cost.** A read that outlasts a loss of the quorum gets `UNAVAILABLE` if the ledger has not been renewed yet, and the library repeats it.
