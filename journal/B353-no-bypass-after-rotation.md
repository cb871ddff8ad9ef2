# B353: a sender could not bypass after a rotation of its credential

**Found by** a fixer, who reproduced a lead.

**Symptom.** After `tenant update --rotate-credential`, a running sender's packets waited for a silent switch instead of going to their backend.

**Cause.** Since [K11](K11-bypass-moves-pinned-flows.md), each bypass confirms the pool with `GetAllocation`, which refused the old credential. Only a watch
accepted it together with the allocation's token.

**Fix.** `GetAllocation` accepts that too. The answer needs the current token, so it reveals no new one, and the call renews no TTL.

**Test.** `test_sender_bypasses_after_a_rotation_of_its_credential` in `tests/faults/test_balancer_bypass.py` fails without the fix.

**Cost.** A new field of the request, which an allocator of 0.2.0 ignores. As for a watch, a deleted tenant's credential counts as a rotated one
of a later tenant of that name. The reviewer read such a record, which needs that allocation's current token.
