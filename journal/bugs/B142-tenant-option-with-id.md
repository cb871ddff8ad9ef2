# B142: an ID ignored `--tenant`

Found by the independent tester of the operator's tools.

**Symptom.** `alloc delete ID --tenant B` deleted an allocation of tenant A.

**Cause.** The lookup by ID did not compare the tenant. An ID that no longer existed was then looked up as a name in all
tenants.

**Fix.** The tenant is compared, and text that could be an ID is taken for a name only together with a tenant.

**Failed attempts and rejected designs.** The first version required the tenant for every name of 16 hexadecimal digits,
which failed `test_names_and_request_ids`. Only text with a possible cell number counts as an ID now.

**Test.** `faults/test_command_safety.py`, `test_allocation_id_names_no_allocation_of_another_tenant`. It failed without
the fix.

**First case.** `tenant_option_ignored_with_allocation_id` and its control pass.

**Cost.** A name of 16 hexadecimal digits that starts below `0400` needs the tenant.
