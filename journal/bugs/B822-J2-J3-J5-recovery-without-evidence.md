# B822, J2, J3, J5: a recovery went on without its evidence

**Found by** the tester of the operator's tools (B822), and by a review of the journal (the others), which that tester then showed on real processes.

| ID | Symptom | Cause |
|---|---|---|
| B822 | A deleted tenant was back, although every switch ran | Each switch was asked once, and answered on a connection to the allocator's former host |
| J5 | The same after a pause of 2.5 s, a restart of the holders, or over 16,384 changes | The recovery went on after 2 s with whatever had arrived |
| J2 | An old epoch answered beside the new one | One allocator's fleet file decided which switches to empty |
| J3 | An ID and an epoch were issued twice | After a restart of every switch, only the wall clock gave the time |

**Fix.** `EvidenceCollector` repeats its questions, and `RecoveryEvidence::Check` refuses without the answers. Three options each give up one kind.
See [the design](../recovery-evidence.md), which has the cost.

**Test.** `tests/faults/store/test_recovery_evidence.py`. The tests that restart or kill holders before a recovery now pass the matching option.
