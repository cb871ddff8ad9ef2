# B787: a name of 16 hexadecimal digits found nothing, or another allocation

**Found** by the tester of the client libraries. `find_allocation("0000000000000002")` opened the allocation with that ID instead of the one with
that name, and the name `01f3a9c2d47be805` gave `NOT_FOUND`.

**Cause.** Since [B142](B142-tenant-option-with-id.md), text that could be an ID was a name only together with a tenant, and even then the ID won.

**Fix.** The lookup of every language and of the command line tries both meanings, and refuses text that has two. An ID may start with `0x`, so that
both allocations stay reachable. The operator without a tenant heeds only the names in the tenant `default`, as B142 requires.

**Rejected.** Refusing such names in a create would fail 1 in 64 of the creates that use a trace ID, and would not cover stored names.
Preferring the name would let an ID open another allocation.

**Test.** `test_name_that_could_be_an_id` in `python/test_client.py`.

**Cost.** A lookup by an ID in text also lists the tenant's allocations.
