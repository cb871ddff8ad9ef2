# B1185: a revoked credential returned after two recoveries

**Found by** an independent tester of the fix for [B1083](B1080-abandoned-change-replayed.md).

**Symptom.** A recovery gave up a change of a tenant, because the holders were cut off, and revoked its credential. A later `recover --keep-credentials` brought that credential back, and refused its successor.

**Cause.** A recovery kept one copy of each tenant, that with the newest change. The abandoned change outranked the revocation, which follows it in time but rewrites an older record.

**Fix.** The credential is merged apart from the rest of the record. For each name and tenant ID, the evidence also keeps the copy that was written last, by a call or a revocation.
If that copy or the stored record has a later revocation than the record that the recovery keeps, that record gets its credential.

| Rejected | Why |
|---|---|
| The revoked copy wins as a whole | It undoes real changes when an operator restores a wrong backup first, and then the right one |
| The highest revocation time wins | It undoes a rotation on a store that had lost that revocation |
| A rotation stores its time too | An allocator of release 0.3.0 drops the field, so its rotation would lose |

**Tests.** `test_kept_credentials_are_those_of_the_previous_recovery[True]` was an expected failure. `RecoveryEvidenceTest` tries every order of the copies. The tester's script passes in both forms.

**Cost.** A recovery holds a second copy of each tenant in the switches' logs.
