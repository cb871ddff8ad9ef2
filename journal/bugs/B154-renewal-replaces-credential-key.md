# B154: a renewal created a new credential key

Found by the independent tester of the operator's tools.

**Symptom.** `fleet init` beside only `secrets/authority` exited with 0. After the secrets were copied to the hosts,
every credential was refused.

**Cause.** Missing keys were created, whether or not the fleet already existed.

**Fix.** The keys that cannot be issued again are created before the node CA's key. Once that exists, a missing one is
an error that names it.

**Test.** `faults/test_command_safety.py`, `test_renewal_creates_no_second_credential_key`. It failed without the fix.

**First case.** `certificate_renewal_replaces_credential_key` and its control pass.

**Cost.** A renewal needs `secrets/allocator` beside `secrets/authority`.
