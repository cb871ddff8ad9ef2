# B126: one changed bit in one member destroyed an allocation

**Found.** The independent tester of the operator's tools. A leader loaded the ledger from a member whose database had a
changed key, and removed the allocation from its switch.

**Cause.** etcd has checksums for its log and none for its records, and a ledger or a backup was read from one member.

**Fix.** Each page of a read by prefix must match that of a second member at the same revision. Each supervisor also
compares 64 records a second with its peers, and replaces a member that two others contradict.

Not covered: a page that no second member answers within 1 s, a read of a single key such as a tenant's before the
comparison reaches it, and a damaged etcd leader that sends its database to a new member meanwhile.

**Test.** `test_member_with_a_damaged_record_is_outvoted_and_replaced` in `tests/faults/test_store_members.py`, which
fails on f9d3b18. The tester's script and its control exit with 0.
`tests/faults/test_store_divergence.py` has an expected failure for each of the three cases that are not covered.

**Cost.** A new leader loads its ledger in two round trips in place of one, and every member sends it.
