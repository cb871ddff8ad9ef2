# B48: waiting changes ran after a suspension

Found by the independent tester of the guards.

**Symptom.** A clear or resize erased contents seconds after `tenant suspend` had returned.

**Cause.** The suspension was checked against the record read before the call waited.

**Fix.** The replica reads the record after the wait, and the cell checks [its own
policy](B46-queued-create-escapes-policy.md) at each attempt of a change, merged resizes included. A memory command
carries the revision that authorized it, and the switch sends back one that is older than its own.

**Test.** `PolicyTest.ChangesThatWaitBehindAnotherDoNotRunAfterASuspension`, with
`AClearThatReachesTheSwitchAfterAnUpdateDoesNotRun` and `faults/test_revocation.py`. It failed without the fix.

**First case.** `waiting_clear_runs_after_suspension`, `suspended_tenant_queued_resize_runs` and its control pass.

**Cost.** A memory command that overlaps a tenant update is sent again 10 ms later. Switches of 0.2.0 do not make their
check. A change that had started before the suspension still completes.
