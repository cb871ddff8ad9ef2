# B353: a sender could not bypass after a rotation of its credential

**Found by** a fixer, who reproduced a lead.

**Symptom.** After `tenant update --rotate-credential`, a running sender's packets waited for a silent switch instead of going to their backend.

**Cause.** Since [K11](K11-bypass-moves-pinned-flows.md), each bypass confirms the pool with `GetAllocation`, which refused the old credential. Only a watch
accepted it together with the allocation's token.

**Fix.** `GetAllocation` accepts that too. The answer needs the current token, so it reveals no new one, and the call renews no TTL.

**Test.** `test_sender_bypasses_after_a_rotation_of_its_credential` in `tests/faults/test_balancer_bypass.py` fails without the fix.

**Cost.** A new field of the request, which an allocator of 0.2.0 ignores.

**A deleted tenant.** The reviewer read the record of a later tenant of the same name with a deleted tenant's credential and the allocation's token.
A watch allowed that too, because any other nonce counted as a rotated one. Now a rotation keeps 24 bits of the nonce, which must match once the name
has had another tenant. A tenant ID in the credential was rejected because 0.2.0 could not verify it, and a list of earlier nonces because it needs a limit.
`test_credential_of_a_deleted_tenant_reads_nothing_of_a_later_tenant_with_its_name` in `tests/faults/test_revocation.py` fails without this.
A rotation now has 40 random bits instead of 64. After a rotation by 0.2.0, a reused name's old credential cannot watch by token.
