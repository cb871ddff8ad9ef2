# B175: a member with a damaged head passed the comparison

**Found.** The independent reviewer of the store's fixes. It stayed in the store, backups failed, and a failover halted
the cell.

**Cause.** Every transaction failed on that member, so its revision fell behind into the others' compacted history,
where no page can be compared.

**Fix.** Each second the supervisor reads a peer's revision, its own, and the peer's again. A member whose revision lies
outside those of two peers, twice each, is replaced.

**Test.** `test_member_whose_revision_is_in_the_compacted_history_is_replaced` in
`tests/faults/test_store_divergence.py`, which fails with the check taken out. The test of B174 has a member that is ahead. The
tester's script and its control exit with 0.

**Cost.** Six more small reads a second for each of three allocators.
