# B253: a running origin missed a takeover record

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** An origin that was cut from the switches and replaced at the same address served its old store in the next
epoch.

**Cause.** Without a lease it accepted one more metadata version at each tick, so a tick between the two updates of the
record hid them.

**Fix.** The base version advances only under the lease.

**Test.** `test_running_origin_without_a_lease_counts_updates_that_arrive_one_at_a_time`.

**Cost and limits.** Any two foreign updates without a lease now require `Serve` in a new epoch, as documented.
