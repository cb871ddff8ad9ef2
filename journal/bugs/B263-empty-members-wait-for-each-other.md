# B263: two empty members that started together waited for each other

**Found.** The independent reviewer of the store's fixes, with five allocators and two lost disks. Release 0.2.0 has it too.

**Cause.** An empty etcd member binds its peer port, and asks every peer for its version before it serves that port. The
request has no timeout, and the supervisor never restarted a member that ran.

**Fix.** The supervisor restarts a member that has no Raft log after 10 s plus 1 s for each allocator before it in the
fleet file. That ends the other member's request. The timeout doubles each time, so a slow host still starts.

**Test.** `test_empty_member_that_hangs_before_it_has_a_log_is_restarted` in `tests/faults/test_store_divergence.py`. A
wrapper of etcd hangs in place of the race, which needs luck.

**Cost.** Members that meet in this way join 10 to 15 s late.
