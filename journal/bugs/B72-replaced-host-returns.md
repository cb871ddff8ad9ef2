# B72: a replaced host evicted its successor

**Found.** The independent tester of the operator's tools. The old host booted again, and the two removed each other
once a second.

**Cause.** Any allocator removed a member of its own name at another address.

**Fix.** An allocator that has a log and finds a successor exits with an error. A replacement also records the replaced
address, so that host cannot remove a running successor from an empty directory either.

**Test.** `test_replaced_host_leaves_its_successor_alone` in `tests/faults/test_store_members.py`. Both cases fail on
f9d3b18. The tester's script and its control exit with 0.

**Cost.** One etcd key for each replaced address.
