# B276: an allocator that is cut off from only the etcd leader fails its calls (open)

**Found by** the independent reviewer of the store's fixes. Tenant calls on that allocator failed before B126's fix too. Since then a get fails as well.
The libraries and the command line move on to another allocator.

**Cause,** by reading. Its own member has no leader, and a read needs two members. No fix was tried.

**Test.** `test_allocator_that_is_cut_off_from_only_the_etcd_leader_serves` in `tests/faults/test_partial_network_faults.py` is an expected failure.
