# B985: the operator's own name opened, and deleted, another tenant's allocation

**Found by** an independent tester of the fix of B787. An allocation in the tenant `default` had a name that was the ID of another tenant's allocation.
`capsule alloc delete NAME` deleted the latter.

**Cause.** To save a list, the operator's lookup returned at once if the ID belonged to another tenant. The last commit with that is 6fbea85b.

**Fix.** It always lists the names in `default`, and refuses text with two meanings.

**Test.** `test_operators_name_that_is_the_id_of_another_tenants_allocation_is_refused` in `tests/faults/fleet/test_command_safety.py`.

**Cost.** Each of the operator's lookups by an ID in text lists the allocations of `default`.
