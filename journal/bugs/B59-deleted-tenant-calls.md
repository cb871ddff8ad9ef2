# B59: a deleted tenant's calls delayed the operator

Found by the independent tester of the guards.

**Symptom.** Calls with the credential of a deleted tenant delayed other calls by 3 to 8 s.

**Cause.** Each read the store, because absence is not cached, and the limits applied only after authentication.

**Fix.** The limits apply by credential, before the store is read, and concurrent calls for one name share a read.

**Test.** `faults/test_call_charges.py`, `test_calls_of_a_deleted_tenant_are_paced`. It failed without the fix.

**First case.** `deleted_tenant_delays_other_calls` and its control pass.

**Cost.** None for a valid credential.
