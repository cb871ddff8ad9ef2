# B46: a queued create escaped its tenant's new policy

Found by the independent tester of the guards.

**Symptom.** Once a tenant's last allocation was deleted, its queued create was granted despite a suspension, narrower
networks or a smaller quota.

**Cause.** A cell knew a policy only through the tenant's allocations, and forgot it with the last one. A new leader
likewise knew none for a tenant without allocations, until the reconciler sent it.

**Fix.** Each cell stores the policy of every updated tenant in its ledger until the tenant is deleted. Every record
that is stored gets the newest policy.

**Test.** `PolicyTest.AQueuedCreateFollowsTheNewQuotaAfterTheLastAllocationIsDeleted`, with
`ANewLeaderRefusesWhatWasAuthorizedBeforeASuspensionOrRotation` for a failover. It failed without the fix.

**First case.** `queued_create_escapes_suspension` and its control pass.

**Cost.** A new ledger key, `policies/<tenant ID>`, which 0.2.0 ignores. The first leader after an upgrade writes them.
A credential rotation now rewrites the tenant's allocation records too.
