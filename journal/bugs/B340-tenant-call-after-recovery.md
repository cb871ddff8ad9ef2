# B340: a tenant call ran again after a recovery

**Found by** the independent tester of the operator's tools.

**Symptom.** After a backup, a tenant was resumed and then suspended. A restore and recovery kept the suspension. A repeat of the first
call, with its request ID, then lifted it. A repeated deletion removed a later tenant of the same name.

**Cause.** The recovery replays a tenant's state from the switches, but kept the backup's history of requests.

**Fix.** Each copy names the call that wrote it, and the replay stores the copy as that call's result. A refilled switch has only the newest
copy. So a record also has the highest request time of its successful calls. After a replay, a call
up to that time without a stored result gets `UNKNOWN`. The recovery advances the fleet's clock to that time, so new calls are later.
The time alone misses custom IDs, which get a new time once a restore has lost their first use. So the record also lists their digests.

**First attempt.** The time bound alone answered `UNKNOWN` 4 s after a success, and the tester's script still failed. It now passes.

**Second case.** The independent reviewer repeated a refused call with a custom ID, and it ran. Each change now also records the refusals before it.
At first they shared the list of the changes, and the next reviewer evicted a change with 64 refusals. They now have their own.

**Third case.** No switch learns of a refusal after a name's last change. As in [B345](B345-lost-request-runs-after-recovery.md), a recovery now stores
its time, and an older call without a result gets `UNKNOWN`. `test_refusal_after_the_last_change_of_a_tenant_is_final[uuid]` was the expected failure.
With a custom ID, such a refusal leaves nothing that tells its repeat from a new call. Sending refusals to the switches would let a job that repeats `tenant create` evict changes, as in B354.

**Final fix.** A record listed 64 digests, so a custom ID still ran again after 64 more. Three patches had each left a narrower case.
[Custom IDs are now refused](B345-lost-request-runs-after-recovery.md), and both lists are gone. 4acd51a is the last commit that has them.

**Test.** `test_tenant_call_does_not_run_again_after_a_recovery` in `tests/faults/test_store_recovery.py` failed for both kinds of ID without the fix.

**Cost.** About 40 bytes in each tenant record. One more read of the store for each tenant call.
