# B345: a request from the lost writes ran after the recovery

**Found by** the independent tester of the operator's tools, and by the fixer of B343.

**Symptom.** A repeated shrink dropped words of the new epoch, and a delete ran that had returned `CANCELLED`.

**Cause.** The restore lost their results, but not by dropping them, so their IDs looked new.

**Fix.** A recovery stores an entry that counts all unknown requests up to its own time as dropped. They get `UNKNOWN`.

**First attempt.** A time in each allocation's record. It left out creates and changes of switches.

**Test.** `test_lost_requests_do_not_run_again` in `tests/faults/test_recovery_stale_updates.py` failed without the fix.

**Cost and limits.** A call that began before the recovery gets `UNKNOWN` even if it never ran. A custom ID has no time of its own,
and the record of its first use is lost too. Nothing tells it from a new one, so it still ran.

**Rejected for custom IDs.** Refusing every unknown one after a recovery would end their use for good. Copies on the switches, as for tenants, would
take up to 15,000 IDs for each tenant, and a power loss erases them together with the writes.

**Final fix.** Only version 7 UUIDs are request IDs, so the recovery's time covers every request. That deleted the 32 buckets of each caller, their
write for each new ID, and the limit of 15,000 IDs; 4acd51a is the last commit that has them. An allocator deletes stored buckets at its start.
`capsule request-id` prints an ID. Hashing a name into a UUID was rejected, because the name has no time to give it.

One read still accepts any ID: that of a held snapshot, which an earlier release may have stored under a custom ID and which is the only copy of its contents.

`test_request_id_without_a_time_is_refused` in `tests/faults/control_api/test_requests_lost_by_restore.py` fails without the fix.
