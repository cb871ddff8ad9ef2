# B345: a request from the lost writes ran after the recovery

**Found by** the independent tester of the operator's tools, and by the fixer of B343.

**Symptom.** A repeated shrink dropped words of the new epoch, and a delete ran that had returned `CANCELLED`.

**Cause.** The restore lost their results, but not by dropping them, so their IDs looked new.

**Fix.** A recovery stores an entry that counts all unknown requests up to its own time as dropped. They get `UNKNOWN`.

**First attempt.** A time in each allocation's record. It left out creates and changes of switches.

**Test.** `test_lost_requests_do_not_run_again` in `tests/faults/test_recovery_stale_updates.py` failed without the fix.

**Cost and limits.** A call that began before the recovery gets `UNKNOWN` even if it never ran. A custom ID has no time of its own,
and the record of its first use is lost too. Nothing tells it from a new one, so it runs.

**Rejected for custom IDs.** Refusing every unknown one after a recovery would end their use for good. Copies on the switches, as for tenants, would
take up to 15,000 IDs for each tenant, and a power loss erases them together with the writes.

The expected failure of the remaining case is in `tests/faults/test_requests_lost_by_restore.py`.
