# B126: one changed bit in one member destroyed an allocation

**Found.** The independent tester of the operator's tools. A leader loaded the ledger from a member whose database had a
changed key, and removed the allocation from its switch.

**Cause.** etcd has checksums for its log and none for its records, and a ledger or a backup was read from one member.

**Fix.** Each page of a read by prefix must match that of a second member at the same revision. Each supervisor also
compares 64 records a second with its peers, and replaces a member that two others contradict.

That first fix left three cases:

| Case | Fix |
|---|---|
| A damaged member answered the read of a single key | Every linearizable read needs a second member. If the first is outvoted, the read starts again, because its revision may be outdated too |
| A page that no second member answered was trusted | It fails |
| A damaged etcd leader sent its database to a new or lagging member, and the two outvoted the intact one | Such a member first compares the whole databases of the others. Each supervisor keeps checksums of its confirmed records, which decide between two members and overrule a majority |

A first version broke `StoreOperationsTest.ReplacesAReplicaAtAnotherAddress`: an allocator with the earlier fleet file
knew no second member. The client now takes new addresses from etcd's list of members.

B260 and B264 cover records without a checksum, and starts without a quorum.

**Test.** `test_member_with_a_damaged_record_is_outvoted_and_replaced` in `tests/faults/test_store_members.py`, which
fails on f9d3b18. The tester's script and its control exit with 0.
`tests/faults/test_store_divergence.py` has a test for each of the three cases, and each failed without the fix: that
of the new member in one of two runs.

**Cost.** Every linearizable read takes two round trips in place of one. An allocator that reaches only one member
cannot read. A new or lagging member reads the store from each other member before it starts.
