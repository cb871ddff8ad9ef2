# B940: a recovery missed a tenant change that no holder had received

**Found by** an independent tester of the fix of B822 and J5.

**Symptom.** A firewall rejected the allocators' packets to the switches for 0.5 s, during which one tenant was deleted and another suspended. After a restore,
`capsule recover` succeeded without an override, and both changes were undone.

**Cause.** Entries, refills and announcements travel by best effort, and the sender took each for delivered. The last commit with all three is 5f47f392.

| Lost message | Effect | Fix |
|---|---|---|
| An entry | The symptom above | A change is acknowledged once a holder has returned its copy (8170c802) |
| A refill, after the only holder of a change restarted | The announcement named the empty holder, so the recovery lost the change | The leader announces only after a holder has returned every stored record |
| An announcement | The recovery asked for the former holders | Each switch returns the term and the number of its announcement |

The leader repeats an unconfirmed refill or announcement, at intervals that grow to 4 s.

**Test.** In `tests/faults/store/test_recovery_evidence.py`: `test_tenant_change_is_acknowledged_only_once_a_holder_has_it`,
`test_lost_refill_is_repeated_after_the_only_holder_of_a_change_restarts` and `test_lost_announcement_is_repeated`.

**Cost.** A refilled holder sends its whole log once, and each switch answers an announcement. A registered switch that is down or runs 0.3.0 gets the
announcement again every 2 to 4 s.

A switch could still confirm a change before an announcement had named it: see [B942](B941-B942-recovery-trusts-the-wrong-logs.md).
