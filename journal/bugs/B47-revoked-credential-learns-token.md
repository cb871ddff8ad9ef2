# B47: a revoked credential learned a new token

Found by the independent tester of the guards.

**Symptom.** Lists and a queued resize that waited through a rotation returned the token issued after it.

**Cause.** The credential was checked only when the call arrived.

**Fix.** It is checked after the call's wait for its turn, by the cell when the change takes effect, and again before
any answer that has a token. A change that ran before the rotation and ends after it gets `UNKNOWN`, because
`UNAUTHENTICATED` would say that it did not run.

**Test.** `faults/test_revocation.py`, `test_waiting_calls_give_a_revoked_credential_no_new_token`. It failed without
the fix.

**First case.** `revoked_credential_learns_new_token` and its control pass.

**Cost.** One more cache lookup for each call, or a store read if the cache's lease has lapsed.
